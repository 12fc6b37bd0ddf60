//! A sandbox's user namespace.
//!
//! An ordinary user needs one to make any other namespace, so the init starts in it. Root's has every
//! id as it is, and the init enters it last, with a copy of the finished mount namespace. The kernel
//! locks the mounts of such a copy together: root can add to them, but cannot uncover anything.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsFd;

use rustix::process::{Gid, Pid, Signal, Uid, kill_process};
use rustix::thread::{UnshareFlags, move_into_link_name_space};

use crate::process::{fork_into, readable, reap};

/// Gives an ordinary user's new namespace the ids that the process had outside it.
pub fn map_own_ids(uid: Uid, gid: Gid) -> io::Result<()> {
    let (uid, gid) = (uid.as_raw(), gid.as_raw());
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("{uid} {uid} 1"))?;
    fs::write("/proc/self/gid_map", format!("{gid} {gid} 1"))
}

/// Root's user namespace, and those that must belong to it for root to have its rights in them. Only
/// a new process can make them without leaving its parent's, so one waits there until the drop.
pub struct RootNamespaces {
    pub holder: Pid,
    owned: Vec<File>,
}

impl RootNamespaces {
    /// Only a child of `fork` may call it.
    pub fn new(has_own_network: bool) -> io::Result<Self> {
        let mut namespaces = UnshareFlags::NEWUSER | UnshareFlags::NEWIPC;
        namespaces.set(UnshareFlags::NEWNET, has_own_network);
        let parent = crate::greeting::own_pidfd()?;
        let holder = fork_into(namespaces, || _ = readable([parent.as_fd()]))?;
        let mut made = Self { holder, owned: Vec::new() };
        let holder = holder.as_raw_pid();
        for name in ["uid_map", "gid_map"] {
            let own = fs::read_to_string(format!("/proc/self/{name}"))?;
            fs::write(format!("/proc/{holder}/{name}"), identity_map(&own))?;
        }
        for name in ["ipc"].into_iter().chain(has_own_network.then_some("net")) {
            made.owned.push(File::open(format!("/proc/{holder}/ns/{name}"))?);
        }
        Ok(made)
    }

    /// Joins all but the user namespace, which the init then finds by them.
    pub fn join_owned(&self) -> io::Result<()> {
        self.owned.iter().try_for_each(|it| Ok(move_into_link_name_space(it.as_fd(), None)?))
    }
}

impl Drop for RootNamespaces {
    fn drop(&mut self) {
        let _ = kill_process(self.holder, Signal::KILL);
        reap(self.holder);
    }
}

/// Maps each id that the `own` map has to itself. In a container that may not be all of them.
fn identity_map(own: &str) -> String {
    let range = |line: &str| {
        let mut fields = line.split_whitespace();
        let (first, count) = (fields.next()?, fields.nth(1)?);
        Some(format!("{first} {first} {count}\n"))
    };
    own.lines().filter_map(range).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_containers_ids_are_mapped_as_it_sees_them() {
        assert_eq!(identity_map("  0   1000   1\n  1 100000 65536\n"), "0 0 1\n1 1 65536\n");
    }
}
