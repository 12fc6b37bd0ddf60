//! How every answer of a host names its run.
//!
//! A server calls an address, and a restarted host has its predecessor's. So without the run a server
//! could tell neither whose sign of life an answer is, nor whether a refusal shows a restart.

use bytes::Bytes;
use forklog_core::Result;

use crate::Wire;

/// A host's answer to a call, which may be a refusal.
pub struct HostAnswer {
    pub run: u64,
    pub reply: Result<Bytes>,
}

impl HostAnswer {
    /// Whether the call of this name is answered in this form.
    pub fn is_used_for(name: &str) -> bool {
        name.starts_with("mount/")
    }

    pub fn encode(self) -> Bytes {
        // An error leaves out the fields that it lacks, which only JSON allows.
        let reply = self.reply.map_err(|error| Wire::Json.encode(&error));
        Wire::Binary.encode(&(self.run, reply))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (run, reply) = match Wire::Binary.decode::<(u64, Result<Bytes, Bytes>)>(bytes)? {
            (run, Ok(reply)) => (run, Ok(reply)),
            (run, Err(error)) => (run, Err(Wire::Json.decode(&error)?)),
        };
        Ok(Self { run, reply })
    }
}
