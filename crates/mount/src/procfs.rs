//! Reads what `/proc` says of the machine and of a mount's callers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process;
use std::sync::LazyLock;

/// One field of a file under `/proc` that is a line of numbers, counted from its last `)` if any.
pub fn proc_number(file: &File, field: usize) -> Option<usize> {
    let mut line = [0; 1024];
    let len = file.read_at(&mut line, 0).ok()?;
    let numbers = line[..len].rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(numbers).ok()?.trim_start().split([' ', '/']).nth(field)?.parse().ok()
}

/// Whether a signal that ends it is pending for `thread`, or `None` if we cannot see the thread.
/// The kernel turns each such signal into a `SIGKILL` for every thread of the process.
pub fn is_dying(thread: u32) -> Option<bool> {
    let status = read_of_thread(thread, "status")?;
    let status = String::from_utf8_lossy(&status);
    let signals = |field: &str| {
        let mask = status.lines().find_map(|line| line.strip_prefix(field))?;
        u64::from_str_radix(mask.trim(), 16).ok()
    };
    let bit = |signal: i32| 1_u64 << (signal - 1);
    let pending = (signals("SigPnd:")? | signals("ShdPnd:")?) & !signals("SigBlk:")?;
    // These would dump core, and so stay as they are until the thread leaves the kernel.
    let dumping = (bit(libc::SIGQUIT) | bit(libc::SIGABRT)) & !signals("SigCgt:")?;
    Some(pending & (bit(libc::SIGKILL) | dumping) != 0)
}

/// A caller outside our PID namespace has the id 0. A `/proc` that was mounted for another
/// namespace has other threads under our ids.
fn read_of_thread(thread: u32, file: &str) -> Option<Vec<u8>> {
    static HAS_OUR_IDS: LazyLock<bool> = LazyLock::new(|| {
        fs::read_link("/proc/self").is_ok_and(|it| it.as_os_str() == &*process::id().to_string())
    });
    (*HAS_OUR_IDS).then(|| fs::read(format!("/proc/{thread}/{file}")).ok())?
}
