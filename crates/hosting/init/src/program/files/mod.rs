//! Reads, writes and watches files from inside a container, whose image may have no tool for that.
//!
//! It runs as an ordinary command, so it sees what commands see, `/proc` included, and can do no more.
//!
//! ```text
//! files read USER PATH                       the file's bytes
//! files write USER PATH [NAME VALUE]...      its entry, once all input is in it, with these attributes
//! files stat USER PATH                       its entry
//! files list USER PATH DEPTH                 an entry for each name below it
//! files mkdir USER PATH                      its entry
//! files move USER PATH PATH                  the second's entry
//! files remove USER PATH
//! files watch USER PATH FLAGS                events
//! ```
//!
//! A relative path, or one that starts with `~`, is in `USER`'s home, and what is made belongs to `USER`.
//! The output is made of fields that each end with a NUL, as [`entries`] and [`watch`] describe. After a
//! failure the status is 1, and the standard error has the number of the error, or 0 if there is no such
//! user, and then the path.

mod buffers;
mod entries;
mod watch;

use core::ffi::CStr;

use self::buffers::{Output, Path};
use self::entries::{ATTRIBUTE_PREFIX, Accounts, User, each_attribute};
use super::process_tree::number;
use super::sys::{self, EEXIST, EINVAL, EISDIR, ENOENT, ENOTDIR, Fd, Pages, Result};

/// What its process is called, so that callers can tell it from the processes of a task.
pub const NAME: &CStr = c"forklog-files";
const NO_SUCH_USER: sys::Errno = 0;
const COPY_BYTES: usize = 256 << 10;
const RECORD_LEN_AT: usize = 16;
const RECORD_NAME_AT: usize = 19;

/// `word` gives the words that follow `files`.
pub fn serve<'a>(word: impl Fn(usize) -> Option<&'a CStr>) -> Result {
    let _ = sys::prctl(sys::PR_SET_NAME, NAME.as_ptr() as usize);
    let mut path = Path::default();
    let outcome = act(&word, &mut path);
    if let Err(errno) = outcome {
        let mut errors = Output::new(2)?;
        errors.number(errno.into()).and_then(|()| errors.field(path.bytes()))?;
        errors.flush()?;
    }
    outcome
}

/// After a failure, `path` is where that happened.
fn act<'a>(word: &dyn Fn(usize) -> Option<&'a CStr>, path: &mut Path) -> Result {
    let text = |at| word(at).map(CStr::to_bytes).ok_or(EINVAL);
    let (accounts, mut output) = (Accounts::read()?, Output::new(1)?);
    let user = accounts.user(text(1)?).ok_or(NO_SUCH_USER)?;
    path.resolve(text(2)?, user.home)?;
    match text(0)? {
        b"read" => copy(sys::open(sys::AT_FDCWD, path.c_str(), sys::O_RDONLY)?, 1)?,
        b"write" => {
            write(path, &user)?;
            for (name, value) in (3..).step_by(2).map_while(|at| word(at).zip(word(at + 1))) {
                let mut whole = Path::default();
                whole.push(ATTRIBUTE_PREFIX).and_then(|()| whole.push(name.to_bytes()))?;
                sys::set_attribute(path.c_str(), whole.c_str(), value.to_bytes())?;
            }
            accounts.describe(path, &mut output)?;
        }
        b"stat" => accounts.describe(path, &mut output)?,
        b"list" => {
            let depth = number(text(3)?).ok_or(EINVAL)?;
            walk(path, depth as usize, &mut |path, _| accounts.describe(path, &mut output))?;
        }
        b"mkdir" => {
            match sys::status(path.c_str(), true) {
                Ok(status) => return Err(if status.is_directory() { EEXIST } else { ENOTDIR }),
                Err(_) => make_directories(path.bytes(), &user)?,
            }
            accounts.describe(path, &mut output)?;
        }
        b"move" => {
            let mut target = Path::default();
            target.resolve(text(3)?, user.home)?;
            sys::status(path.c_str(), false)?;
            make_directories(target.parent(), &user)?;
            sys::rename(path.c_str(), target.c_str())?;
            accounts.describe(&target, &mut output)?;
        }
        b"remove" if path.ends_with_dots() => return Err(EINVAL),
        b"remove" => remove(path)?,
        b"watch" => watch::watch(path, text(3)?, &accounts, &mut output)?,
        _ => return Err(EINVAL),
    }
    output.flush()
}

fn copy(from: Fd, to: Fd) -> Result {
    // SAFETY: zeroes are valid bytes.
    let buffer = unsafe { Pages::<u8>::new(COPY_BYTES, false) }?;
    loop {
        match sys::read(from, buffer.0) {
            Ok(0) => return Ok(()),
            Ok(len) => buffers::write_all(to, &buffer.0[..len])?,
            // A descriptor that gVisor has imported does not block.
            Err(sys::EAGAIN) => sys::poll(&mut [sys::Polled::readable(from)], None),
            Err(errno) => return Err(errno),
        }
    }
}

/// It writes in place, so links, modes and watchers see one file throughout.
fn write(path: &Path, user: &User) -> Result {
    make_directories(path.parent(), user)?;
    let file = sys::create(path.c_str())?;
    sys::give_file(file, user.uid, user.gid)?;
    copy(0, file)?;
    each_attribute(path, |name| sys::remove_attribute(path.c_str(), name))?;
    // A file system may report a failed write only now.
    sys::close_checked(file)
}

fn make_directories(whole: &[u8], user: &User) -> Result {
    let mut path = Path::default();
    for name in whole.split(|byte| *byte == b'/').filter(|it| !it.is_empty()) {
        path.descend(name)?;
        match sys::status(path.c_str(), true) {
            Ok(status) if status.is_directory() => {}
            Ok(_) => return Err(ENOTDIR),
            Err(_) => match sys::make_directory(path.c_str()) {
                Err(EEXIST) => {}
                made => made.and_then(|()| sys::give_path(path.c_str(), user.uid, user.gid))?,
            },
        }
    }
    Ok(())
}

fn remove(path: &mut Path) -> Result {
    match sys::unlink(path.c_str(), false) {
        Err(EISDIR) => each_child(path, &mut remove).and_then(|()| sys::unlink(path.c_str(), true)),
        Err(ENOENT) => Ok(()),
        removed => removed,
    }
}

/// Shows `visit` each name up to `depth` levels below `path`, and whether it is a directory. It follows
/// no link, and passes over whatever is removed meanwhile.
fn walk(path: &mut Path, depth: usize, visit: &mut dyn FnMut(&Path, bool) -> Result) -> Result {
    each_child(path, &mut |path| {
        let visited = sys::status(path.c_str(), false).and_then(|status| {
            visit(path, status.is_directory())?;
            if depth > 1 && status.is_directory() { walk(path, depth - 1, visit) } else { Ok(()) }
        });
        if visited == Err(ENOENT) { Ok(()) } else { visited }
    })
}

fn each_child(path: &mut Path, visit: &mut dyn FnMut(&mut Path) -> Result) -> Result {
    let (dir, own_len) = (sys::open(sys::AT_FDCWD, path.c_str(), sys::O_DIRECTORY)?, path.len());
    // It is small, since each level of a deep tree has one on the stack.
    let mut buffer = [0; 1024];
    let mut visit_all = || {
        while let len @ 1.. = sys::read_directory(dir, &mut buffer)? {
            let mut records = &buffer[..len];
            while !records.is_empty() {
                let len = u16::from_ne_bytes([records[RECORD_LEN_AT], records[RECORD_LEN_AT + 1]]);
                let name = buffers::until_nul(&records[RECORD_NAME_AT..]);
                if !matches!(name, b"." | b"..") {
                    path.truncate(own_len);
                    path.descend(name).and_then(|()| visit(path))?;
                }
                records = &records[len.into()..];
            }
        }
        path.truncate(own_len);
        Ok(())
    };
    let visited = visit_all();
    sys::close(dir);
    visited
}
