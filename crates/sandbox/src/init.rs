//! Starts process 1 of a sandbox, which `forklog_init` describes.

use std::convert::Infallible;
use std::ffi::CString;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::net::UnixStream;

use forklog_core::LeaseId;
use forklog_init::{PROGRAM, SANDBOX_INIT_NAME};
use nix::unistd::{dup2_stdin, fexecve};
use rustix::fs::{Mode, OFlags, openat};

use crate::file_systems::FileSystem;

/// Whether this process is in a lease's sandbox.
pub fn is_inside() -> bool {
    let name = std::fs::read("/proc/1/comm");
    name.is_ok_and(|name| name.trim_ascii_end() == SANDBOX_INIT_NAME.to_bytes())
}

/// Becomes the init, which leaves its caller's secrets and memory behind. It then waits for one
/// message on `socket`. With `is_roots` it first moves into the sandbox's user namespace.
pub fn exec(socket: UnixStream, lease: LeaseId, is_roots: bool) -> io::Result<Infallible> {
    // The file system is attached nowhere, so it needs no writable place that allows programs.
    let place = FileSystem::empty()?;
    let open = |flags| openat(&place.mount, "init", flags | OFlags::CLOEXEC, Mode::RWXU);
    File::from(open(OFlags::WRONLY | OFlags::CREATE)?).write_all(PROGRAM)?;
    dup2_stdin(socket)?;
    let lease = CString::new(lease.to_string())?;
    let words = [SANDBOX_INIT_NAME, &lease, c"root"];
    Ok(fexecve(open(OFlags::RDONLY)?, &words[..2 + usize::from(is_roots)], &[c""; 0])?)
}
