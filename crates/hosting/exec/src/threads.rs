//! Looks at what a tree of processes is doing at one moment.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::process::Pid;

/// A tree with more threads than this counts as busy, which bounds the cost of a look.
const THREADS_MAX: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Threads {
    /// One of them can run, or it is not known that none can.
    #[default]
    Busy,
    /// All of them sleep. These do so in `sync(2)`, and have gone to sleep so many times in their lives.
    Asleep { in_sync: Vec<(PathBuf, u64)> },
}

impl Threads {
    /// It may block for as long as one of the processes waits in `exec`.
    pub fn of(root: Pid) -> Self {
        Self::of_trees(vec![root.as_raw_pid()])
    }

    /// It leaves out the threads of `root` itself.
    pub fn below(root: Pid) -> Self {
        Self::of_trees(children(root.as_raw_pid()))
    }

    fn of_trees(roots: Vec<i32>) -> Self {
        let Some(mut in_sync) = sleepers(roots) else { return Self::Busy };
        in_sync.retain(|(thread, _)| is_in_sync(thread));
        Self::Asleep { in_sync }
    }

    pub fn in_sync(&self) -> &[(PathBuf, u64)] {
        match self {
            Self::Busy => &[],
            Self::Asleep { in_sync } => in_sync,
        }
    }
}

pub fn children(process: i32) -> Vec<i32> {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists =
        String::from_iter(threads.flat_map(|it| fs::read_to_string(it.path().join("children"))));
    lists.split_whitespace().flat_map(str::parse).collect()
}

/// `None` if any thread can run. One that ends meanwhile has run. A stopped thread is left out, since it
/// still shows its last call, and under gVisor every idle thread of a command is stopped.
fn sleepers(roots: Vec<i32>) -> Option<Vec<(PathBuf, u64)>> {
    let (mut processes, mut found) = (Vec::from_iter(roots.iter().map(i32::to_string)), Vec::new());
    let mut count = 0;
    while let Some(process) = processes.pop() {
        for thread in fs::read_dir(format!("/proc/{process}/task")).ok()? {
            let thread = thread.ok()?.path();
            let status = fs::read(thread.join("status")).ok()?;
            let status = String::from_utf8_lossy(&status);
            let field = |name| status.lines().find_map(|it| it.strip_prefix(name)).map(str::trim);
            let state = field("State:")?;
            count += 1;
            if state.starts_with('R') || count > THREADS_MAX {
                return None;
            }
            let children = fs::read_to_string(thread.join("children")).ok()?;
            processes.extend(children.split_whitespace().map(str::to_owned));
            if state.starts_with(['S', 'D']) {
                found.push((thread, field("voluntary_ctxt_switches:")?.parse().ok()?));
            }
        }
    }
    (count > 0).then_some(found)
}

fn is_in_sync(thread: &Path) -> bool {
    let read = |name| fs::read_to_string(thread.join(name)).unwrap_or_default();
    shows_sync(&read("syscall"), || (read("stack"), read("wchan")))
}

/// A `call` is its number, six arguments and the stack pointer. The number alone proves nothing: it is
/// `nanosleep` to a 32-bit program, and it stays while a signal is handled. Only root can read the
/// kernel's stack, which settles it. Any user can read the wait channel, which is the function at the top
/// of that stack, and that rules out `nanosleep`.
fn shows_sync(call: &str, stack_and_channel: impl FnOnce() -> (String, String)) -> bool {
    let mut fields = call.split(' ');
    let number = fields.next().and_then(|it| it.parse().ok());
    let pointer = fields.nth(6).and_then(|it| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok());
    if number != Some(libc::SYS_sync) || pointer <= Some(u32::MAX.into()) {
        return false;
    }
    let (stack, channel) = stack_and_channel();
    stack.is_empty() && !channel.contains("nanosleep") || stack.contains("sys_sync+")
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};
    use std::time::Duration;

    use super::*;

    #[test]
    fn the_number_of_sync_is_not_enough() {
        let (wide, narrow) = ("0x7ffc00000000", "0xffd00000");
        let (syncing, sleeping) = ("wb_wait_for_completion", "hrtimer_nanosleep");
        let cases = [
            (libc::SYS_sync, wide, "[<0>] ksys_sync+0x60/0xa0\n", syncing, true),
            (libc::SYS_sync, wide, "", syncing, true),
            (libc::SYS_sync, narrow, "", "0", false),
            (libc::SYS_sync, wide, "[<0>] hrtimer_nanosleep+0x99/0x120\n", sleeping, false),
            (libc::SYS_sync, wide, "", sleeping, false),
            (libc::SYS_syncfs, wide, "", syncing, false),
        ];
        for (number, pointer, stack, channel, expected) in cases {
            let call = format!("{number} 0x0 0x0 0x0 0x0 0x0 0x0 {pointer} 0x401000\n");
            let shown = shows_sync(&call, || (stack.to_owned(), channel.to_owned()));
            assert_eq!(shown, expected, "{call} {stack} {channel}");
        }
    }

    #[test]
    fn a_process_that_looks_is_busy_and_one_that_reads_a_quiet_pipe_sleeps() {
        assert_eq!(Threads::of(rustix::process::getpid()), Threads::Busy);
        let mut shell =
            Command::new("sh").args(["-c", "cat; :"]).stdin(Stdio::piped()).spawn().unwrap();
        let sleeps = (0..12_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            Threads::of(Pid::from_child(&shell)) == Threads::Asleep { in_sync: vec![] }
        });
        shell.wait().unwrap();
        assert!(sleeps);
    }

    #[test]
    fn a_busy_parent_is_left_out_of_what_is_below_it() {
        let script = "exec 3<&0; cat <&3 & while :; do :; done";
        let mut shell =
            Command::new("sh").args(["-c", script]).stdin(Stdio::piped()).spawn().unwrap();
        let sleeps = (0..12_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            Threads::below(Pid::from_child(&shell)) != Threads::Busy
        });
        let whole = Threads::of(Pid::from_child(&shell));
        shell.kill().and_then(|()| shell.wait()).unwrap();
        assert!(sleeps, "{whole:?}");
    }
}
