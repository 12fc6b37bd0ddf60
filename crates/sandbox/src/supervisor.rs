//! The parent of one command.
//!
//! It is a subreaper, so whatever the command starts stays among its descendants, in any session or
//! process group and through double forks. When the command exits by itself the supervisor does
//! too, and leaves background processes to the init. When the caller hangs up first it kills them
//! all. Each byte that the caller sends is a signal for the command.

use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use forklog_core::Result;
use rustix::process::{Signal, getpid, kill_process, set_child_subreaper};

use crate::process::{ChildExits, close_all_but, fork_again, readable};
use crate::process_table::{ARGUMENTS_START_FIELD, kill_trees, stat_fields};

/// A killed process may wait in the kernel for as long as its host is frozen.
const KILL_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Tells the caller how the command ended, or why it did not start. The first report counts.
pub fn report(mut caller: &UnixStream, outcome: &Result<u8>) {
    let _ = caller.write_all(&serde_json::to_vec(outcome).expect("an outcome has string keys"));
}

pub fn supervise(mut caller: &UnixStream, exec: impl FnOnce()) -> io::Result<()> {
    set_child_subreaper(Some(getpid()))?;
    hide_arguments();
    let command = fork_again(exec)?;
    close_all_but(&[caller.as_fd()])?;
    let exits = ChildExits::new()?;
    loop {
        if let Some((_, status)) = exits.reap().find(|(child, _)| *child == command) {
            report(caller, &Ok(status));
            return Ok(());
        }
        let [has_message, has_exit] = readable([caller.as_fd(), exits.as_fd()])?;
        if has_message && !has_exit {
            let mut number = [0];
            match caller
                .read(&mut number)
                .map(|read| (read, Signal::from_named_raw(number[0].into())))
            {
                Ok((1, Some(signal))) => _ = kill_process(command, signal),
                _ => break,
            }
        }
    }
    let mut pause = Duration::from_micros(500);
    while kill_trees(|it| it.parent == Some(getpid()))? {
        std::thread::sleep(pause);
        pause = KILL_PAUSE_MAX.min(pause * 2);
        exits.reap().for_each(drop);
    }
    Ok(())
}

/// They hold the command's own words, so `pgrep -f` in the sandbox would find this process too.
fn hide_arguments() {
    if let Some([start, end]) = stat_fields(Path::new("/proc/self"), ARGUMENTS_START_FIELD) {
        // SAFETY: the kernel put the arguments there, in writable memory, and they have been copied.
        let arguments = unsafe { std::slice::from_raw_parts_mut(start as *mut u8, end - start) };
        arguments.fill(0);
        let _ = (&mut arguments[..]).write(b"forklog");
    }
}
