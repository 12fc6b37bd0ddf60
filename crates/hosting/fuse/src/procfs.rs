//! Reads what `/proc` says of the machine and of a mount's callers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process;
use std::sync::LazyLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

/// Of `/proc/<thread>/stat`, counted from the field after the name.
const LAST_CORE_FIELD: usize = 36;
/// Of `/proc/loadavg`.
const RUNNABLE_THREADS_FIELD: usize = 3;

static LOAD: LazyLock<Load> = LazyLock::new(|| Load {
    file: File::open("/proc/loadavg").ok(),
    cores: std::thread::available_parallelism().map_or(1, usize::from),
    started: Instant::now(),
    read_at_millis: AtomicU64::new(u64::MAX),
    had_idle_cores: AtomicBool::default(),
});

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

/// Whether `group` is among the supplementary groups of `thread`, or `None` if we cannot see it.
pub fn is_in_group(thread: u32, group: u32) -> Option<bool> {
    let status = read_of_thread(thread, "status")?;
    let status = String::from_utf8_lossy(&status);
    let groups = status.lines().find_map(|line| line.strip_prefix("Groups:"))?;
    Some(groups.split_whitespace().any(|it| it.parse() == Ok(group)))
}

/// The name of `thread` and the id of its parent, which is its process unless it is the first thread of that.
/// Unlike `stat`, this file does not wait for an `exec`, which may itself be waiting for the mount.
pub fn name_and_parent(thread: u32) -> Option<(Vec<u8>, u32)> {
    let mut status = [0; 512];
    let len = File::open(path_of_thread(thread, "status")?).ok()?.read_at(&mut status, 0).ok()?;
    let field = |name: &[u8]| {
        status[..len].split(|byte| *byte == b'\n').find_map(|line| line.strip_prefix(name))
    };
    let id = |name: &[u8]| str::from_utf8(field(name)?).ok()?.parse().ok();
    let parent = id(b"Tgid:\t").filter(|process| *process != thread).or(id(b"PPid:\t"))?;
    Some((field(b"Name:\t")?.to_vec(), parent))
}

/// It changes whenever a thread has had a processor.
#[derive(PartialEq, Eq)]
pub enum Progress {
    Asleep,
    Runnable { switches: Vec<u8>, run_time: Option<Vec<u8>> },
}

/// It is `None` if we cannot see the thread.
pub fn progress_of(thread: u32) -> Option<Progress> {
    let status = read_of_thread(thread, "status")?;
    let lines = || status.split(|byte| *byte == b'\n');
    if !lines().any(|line| line.starts_with(b"State:\tR")) {
        return Some(Progress::Asleep);
    }
    let switches = lines().find(|line| line.starts_with(b"nonvoluntary_ctxt_switches:"))?.to_vec();
    // The later fields also change while it waits.
    let run_time = read_of_thread(thread, "schedstat")
        .map(|line| line.into_iter().take_while(u8::is_ascii_digit).collect());
    Some(Progress::Runnable { switches, run_time })
}

/// Whether the process of `thread` has a shared mapping of any file with this inode number, or `None`
/// if we cannot see it. This blocks while the process changes its mappings.
pub fn has_shared_mapping(thread: u32, number: u64) -> Option<bool> {
    // A process that has ended has none, and a child of it may live on.
    let maps = read_of_thread(thread, "maps").filter(|maps| !maps.is_empty())?;
    let number = number.to_string();
    Some(String::from_utf8_lossy(&maps).lines().any(|line| {
        let mut fields = line.split(' ');
        fields.nth(1).is_some_and(|mode| mode.ends_with('s')) && fields.nth(2) == Some(&number)
    }))
}

/// Whether the two are seen to be threads of one process.
pub fn are_siblings(thread: u32, other: u32) -> bool {
    path_of_thread(thread, &format!("../{other}")).is_some_and(|path| fs::metadata(path).is_ok())
}

fn read_of_thread(thread: u32, file: &str) -> Option<Vec<u8>> {
    fs::read(path_of_thread(thread, file)?).ok()
}

/// The core on which `thread` last ran. This blocks while the thread is in the middle of an `exec`.
pub fn last_core(thread: u32) -> Option<usize> {
    proc_number(&File::open(path_of_thread(thread, "stat")?).ok()?, LAST_CORE_FIELD)
}

/// A caller outside our PID namespace has the id 0. A `/proc` that was mounted for another
/// namespace has other threads under our ids.
fn path_of_thread(thread: u32, file: &str) -> Option<String> {
    static HAS_OUR_IDS: LazyLock<bool> = LazyLock::new(|| {
        fs::read_link("/proc/self").is_ok_and(|it| it.as_os_str() == &*process::id().to_string())
    });
    (*HAS_OUR_IDS).then(|| format!("/proc/{thread}/task/{thread}/{file}"))
}

/// Whether the machine has fewer threads that want to run than it has cores.
pub fn has_idle_cores(now: Instant) -> bool {
    LOAD.has_idle_cores(now)
}

struct Load {
    file: Option<File>,
    cores: usize,
    started: Instant,
    /// Counted from `started`. The file is read at most once in a millisecond.
    read_at_millis: AtomicU64,
    had_idle_cores: AtomicBool,
}

impl Load {
    fn has_idle_cores(&self, now: Instant) -> bool {
        let millis = now.saturating_duration_since(self.started).as_millis() as u64;
        if self.read_at_millis.load(Relaxed) != millis {
            self.read_at_millis.store(millis, Relaxed);
            let busy = self.file.as_ref().and_then(|it| proc_number(it, RUNNABLE_THREADS_FIELD));
            self.had_idle_cores.store(busy.is_some_and(|busy| busy < self.cores), Relaxed);
        }
        self.had_idle_cores.load(Relaxed)
    }
}
