//! The program itself. It uses `core` alone, and allocates only by mapping pages.

mod attaches;
mod command;
mod confinement;
mod container;
mod datagrams;
pub mod egress;
mod files;
pub mod first_process;
mod gvisor;
pub mod helper;
mod job;
mod joiner;
pub mod process_tree;
pub mod sandbox;
mod standby;
mod supervisor;
mod survey;
pub mod sys;
mod terminal;
pub mod wire;

use core::ffi::CStr;

/// The first argument says which part it plays:
///
/// ```text
/// [container DIRECTORY PROCESSES]          a container's first process
/// sandbox LEASE [root]                     a sandbox's
/// join CALLER TIMED
///     [INIT NAMESPACES [MOUNTS]]           the parent of a command of `enter`
/// standby INTERFACE LIFELINE CALLS
///     EXCEPTIONS HELPER ...                the parent of a sandbox's network helper
/// files VERB USER PATH ...                 a command that works on a container's files
/// ```
///
/// # Safety
/// `words` must hold pointers to C strings, and then a null pointer.
pub unsafe fn main(words: &[usize]) -> ! {
    // Some kernels, such as gVisor, let signals from inside reach a first process.
    sys::block_signals(true);
    let word = |at: usize| {
        let pointer = *words.get(at).filter(|it| **it != 0)?;
        // SAFETY: the caller vouches for the words.
        Some(unsafe { CStr::from_ptr(pointer as _) })
    };
    let number = |at| word(at).and_then(|it| process_tree::number(it.to_bytes()));
    let played = || match word(1).map(CStr::to_bytes) {
        Some(b"join") => {
            let sandbox = number(4).zip(number(5)).map(|(init, namespaces)| joiner::Sandbox {
                init,
                namespaces: namespaces as usize,
                mounts: number(6),
            });
            Some(joiner::join(number(2)?, number(3)? != 0, sandbox))
        }
        Some(b"standby") => {
            let (fds, exceptions) = ([number(2)?, number(3)?, number(4)?], word(5)?.to_bytes());
            // SAFETY: as above.
            Some(unsafe { standby::stand_by(fds, exceptions, word(6)?, &words[6..]) })
        }
        Some(b"files") => Some(files::serve(|at| word(at + 2))),
        _ if sys::getpid() != 1 => None,
        Some(b"sandbox") => Some(sandbox::serve(word(2)?, word(3).is_some())),
        Some(b"container") | None => Some(container::serve(word(2).zip(word(3)))),
        Some(_) => None,
    };
    sys::exit((played() != Some(Ok(()))).into())
}
