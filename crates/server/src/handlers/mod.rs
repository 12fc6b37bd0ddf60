//! The answers to calls about sessions, bases and hosts.

use crate::Routes;

pub fn register(_routes: &mut Routes) {}
