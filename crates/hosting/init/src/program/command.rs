//! Reads a request, and turns a new process into its command.

use core::ffi::CStr;

use super::confinement::confine;
use super::supervisor::Attachment;
use super::sys::{self, EACCES, EINVAL, ENOENT, ENOEXEC, ENOTDIR, Errno, Fd, Pages, Result};
use super::wire::{Header, KEEP_IDS, Rank, Report, Size, Step, VERSION};

/// Short of memory, the kernel should kill a command before the host, an init or a supervisor.
const OOM_SCORE_ADJ: &[u8] = b"500";
const SHELL: &CStr = c"/bin/sh";

pub struct Command {
    header: Header,
    body: Pages<u32>,
}

impl Command {
    pub fn receive(caller: Fd) -> Result<Self> {
        let mut header = Header::default();
        sys::read_exact(caller, header.bytes())?;
        if header.version != VERSION {
            return Err(EINVAL);
        }
        // SAFETY: zeroes are valid words.
        let body = unsafe { Pages::new(header.words as usize, false) }?;
        sys::read_exact(caller, as_bytes(body.0))?;
        Ok(Self { header, body })
    }

    /// The size and the owner of its terminal, if it is to have one.
    pub fn terminal(&self) -> Option<(Size, u32)> {
        let Header { rows, columns, uid, .. } = self.header;
        (rows > 0).then_some((Size { rows, columns }, uid))
    }

    /// A request with no words only has the processes with its mark killed.
    pub fn is_empty(&self) -> bool {
        self.header.arguments == 0
    }

    pub fn rank(&self) -> Rank {
        let mut firsts = [Rank::FirstOfItsOwn, Rank::FirstOfAll].into_iter();
        firsts.find(|it| *it as u16 == self.header.rank).unwrap_or_default()
    }

    pub fn mark(&self) -> u64 {
        self.header.mark
    }

    /// Returns only if the command could not start.
    pub fn exec(self, caller: Fd, attachment: Attachment) -> (Step, Errno) {
        let Header { uid, gid, groups, paths, arguments, variables, rows, .. } = self.header;
        let (groups, text) = self.body.0.split_at_mut(groups as usize);
        let mut strings = as_bytes(text)
            .split_inclusive(|byte| *byte == 0)
            .map(|it| CStr::from_bytes_until_nul(it).unwrap_or_default());
        let directory = strings.next().unwrap_or_default();
        let enter = || sys::chdir(directory).map_err(|errno| (Step::Directory, errno));
        let assume = || match uid {
            KEEP_IDS => Ok(()),
            _ => sys::set_ids(uid, gid, groups).map_err(|errno| (Step::User, errno)),
        };
        let prepared = match attachment {
            // As under Docker, a user may start in a directory that only root can reach.
            Attachment::Detached => {
                prefer_as_memory_victim();
                let _ = sys::setsid();
                if rows > 0 {
                    sys::take_control_of_terminal(0);
                }
                if self.header.makes_directory != 0 {
                    make_directories(directory);
                }
                enter().and_then(|()| assume())
            }
            Attachment::Attached => {
                // A sandbox has seen to this. In place it takes a power that a root may lack.
                let _ = (uid != KEEP_IDS).then(confine);
                assume().and_then(|()| {
                    // Nobody could tell how the command ended if it outlived its supervisor.
                    let _ = sys::prctl(sys::PR_SET_PDEATHSIG, sys::SIGKILL as usize);
                    enter()
                })
            }
        };
        if let Err(failure) = prepared {
            return failure;
        }
        Report::Entered { pid: sys::getpid() as u32 }.send(caller);

        // One word is left free before the arguments, for a shell, and a null one after each list.
        // SAFETY: zeroes are valid words.
        let pointers = unsafe { Pages::new((arguments + variables) as usize + 3, false) };
        let Ok(pointers) = pointers else { return (Step::Fork, sys::EAGAIN) };
        let (argv, envp) = pointers.0.split_at_mut(arguments as usize + 2);
        let slots = argv[1..=arguments as usize].iter_mut().chain(&mut envp[..variables as usize]);
        for (slot, string) in slots.zip(strings.clone().skip(paths as usize)) {
            *slot = string.as_ptr() as usize;
        }
        sys::block_signals(false);
        let mut cause = ENOENT;
        for path in strings.take(paths as usize) {
            // SAFETY: both lists were filled in above.
            match unsafe { sys::execve(path, &argv[1..], envp) } {
                ENOENT | ENOTDIR if paths > 1 => {}
                // A directory that cannot be searched has no program, as far as a shell can tell.
                EACCES if paths > 1 && !sys::exists(sys::AT_FDCWD, path) => {}
                EACCES => cause = EACCES,
                // A shell takes a file with no `#!` for a script, and Docker does not.
                ENOEXEC if attachment == Attachment::Attached => {
                    (argv[0], argv[1]) = (SHELL.as_ptr() as usize, path.as_ptr() as usize);
                    // SAFETY: as above.
                    return (Step::Exec, unsafe { sys::execve(SHELL, argv, envp) });
                }
                errno => return (Step::Exec, errno),
            }
        }
        (Step::Exec, cause)
    }
}

/// A failure shows when the directory is entered.
fn make_directories(path: &CStr) {
    let mut part = [0; 4096];
    for (at, &byte) in path.to_bytes_with_nul().iter().enumerate().take(part.len()) {
        if matches!(byte, b'/' | 0) {
            let _ = sys::make_directory(CStr::from_bytes_until_nul(&part).unwrap_or_default());
        }
        part[at] = byte;
    }
}

/// Children inherit it. An ordinary user's process must call it while it can still be traced.
pub fn prefer_as_memory_victim() {
    if let Ok(file) = sys::open(sys::AT_FDCWD, c"/proc/self/oom_score_adj", sys::O_WRONLY) {
        let _ = sys::write(file, OOM_SCORE_ADJ);
        sys::close(file);
    }
}

fn as_bytes(words: &mut [u32]) -> &mut [u8] {
    // SAFETY: the length is the same, and any bytes make words.
    unsafe { core::slice::from_raw_parts_mut(words.as_mut_ptr().cast(), size_of_val(words)) }
}
