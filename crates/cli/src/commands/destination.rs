//! Writes the file that a `get` has fetched, so that a failure leaves the old one as it was.

use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, XattrFlags, fallocate, fremovexattr, fsetxattr, getxattr};
use rustix::io::Errno;

const ACL: &str = "system.posix_acl_access";
const ATTRIBUTE_BYTES_MAX: usize = 64 << 10;
/// The kernel follows no more.
const LINKS_MAX: usize = 40;
/// The umask applies to it.
const NEW_FILE_MODE: u32 = 0o666;

/// Returns the number of bytes. A link is followed, and the new file has the old one's rights and owner.
pub fn write_whole(file: &Path, contents: &mut (impl Read + Seek)) -> io::Result<u64> {
    let old = match file.metadata() {
        Err(cause) if cause.kind() == ErrorKind::NotFound => None,
        found => Some(found?),
    };
    let name = match follow_links(file)? {
        Some(name) if old.as_ref().is_none_or(|it| it.is_file()) => name,
        // A pipe, a device or a descriptor such as `/dev/stdout` has no name that could be taken over.
        _ => return io::copy(contents, &mut File::create(file)?),
    };
    if old.is_none() {
        return replace(&name, None, contents);
    }
    // A rename would get round the mode of a file that is not to be written.
    rustix::fs::access(&name, rustix::fs::Access::WRITE_OK)?;
    // The caller may not change the directory, or the file is a mount point.
    let is_fixed = |cause: &io::Error| {
        use ErrorKind::{PermissionDenied, ReadOnlyFilesystem, ResourceBusy};
        matches!(cause.kind(), PermissionDenied | ReadOnlyFilesystem | ResourceBusy)
    };
    match replace(&name, old, contents) {
        Err(cause) if is_fixed(&cause) => overwrite(&name, contents),
        replaced => replaced,
    }
}

/// The room is taken first, so a full disk still leaves the old bytes.
fn overwrite(name: &Path, contents: &mut (impl Read + Seek)) -> io::Result<u64> {
    let (mut file, bytes) =
        (File::options().write(true).open(name)?, contents.seek(SeekFrom::End(0))?);
    match fallocate(&file, FallocateFlags::KEEP_SIZE, 0, bytes.max(1)) {
        Ok(()) | Err(Errno::OPNOTSUPP) => contents.rewind()?,
        Err(errno) => return Err(errno.into()),
    }
    io::copy(contents, &mut file)?;
    file.set_len(bytes)?;
    file.sync_all().map(|()| bytes)
}

fn replace(name: &Path, old: Option<Metadata>, contents: &mut impl Read) -> io::Result<u64> {
    let mode = Permissions::from_mode(old.as_ref().map_or(NEW_FILE_MODE, |it| it.mode() & 0o777));
    let mut builder = tempfile::Builder::new();
    builder.prefix(".forklog-get-").permissions(mode.clone());
    let mut new = builder.tempfile_in(name.parent().unwrap_or(name))?;
    let bytes = io::copy(contents, new.as_file_mut())?;
    if let Some(old) = old {
        // Only root can give a file away, but a member can keep its group.
        let give = |uid| fchown(new.as_file(), uid, Some(old.gid()));
        let _ = give(Some(old.uid())).or_else(|_| give(None));
        new.as_file().set_permissions(mode)?;
        copy_acl(name, new.as_file())?;
    }
    // Some file systems report a full disk no sooner than this.
    new.as_file().sync_all()?;
    Ok(new.persist(name).map(|_| bytes)?)
}

/// With an ACL, a mode's bits for the group are only a mask. The new file may have inherited another.
fn copy_acl(old: &Path, new: &File) -> io::Result<()> {
    let mut acl = vec![0; ATTRIBUTE_BYTES_MAX];
    let copied = match getxattr(old, ACL, &mut acl) {
        Ok(len) => fsetxattr(new, ACL, &acl[..len], XattrFlags::empty()),
        Err(Errno::NODATA) => fremovexattr(new, ACL),
        Err(errno) => Err(errno),
    };
    match copied {
        Err(Errno::NODATA | Errno::OPNOTSUPP) => Ok(()),
        copied => Ok(copied?),
    }
}

/// The name that a write to `file` would reach, which need not exist. `None` if the way leads through
/// `/proc`, whose links stand for open files.
fn follow_links(file: &Path) -> io::Result<Option<PathBuf>> {
    let mut name = std::path::absolute(file)?;
    for _ in 0..LINKS_MAX {
        let Ok(target) = fs::read_link(&name) else { break };
        name.pop();
        if rustix::fs::statfs(&name)?.f_type == rustix::fs::PROC_SUPER_MAGIC {
            return Ok(None);
        }
        name.push(target);
    }
    Ok(Some(name))
}
