//! Turns each request of the kernel into a call on a workspace, and its result into an answer.

use std::sync::Arc;

use bytes::Bytes;
use forklog_protocol::api::Owner;
use forklog_tree::is_acl;
use forklog_workspace::{
    Attr, DirEntry, ListFrom, NewFile, RenameMode, Seek, Workspace, XattrMode,
};
use rustix::fs::{FileType, RenameFlags, XattrFlags};
use rustix::io::Errno;

use super::Connection;
use super::notices::Notices;
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{
    Answer, Listing, absent, answer_with, attributes, change, entry_out, extended_attributes,
    ino_of, node_of, slow_entry_out,
};
use crate::git_hook::needs_lookup;

const BLOCK_BYTES: u32 = 4096;
const NAME_BYTES_MAX: u32 = 255;
/// Set where the kernel asks for a `read` or an `lseek`, which wants only the size.
const GETATTR_FH: u32 = 1;
const DONE: Answer = Ok(Vec::new());

/// One request, with what is needed to answer it.
pub struct Operation<'a> {
    pub header: InHeader,
    pub args: Args<'a>,
    pub connection: &'a Arc<Connection>,
    pub files: &'a Workspace,
}

impl Operation<'_> {
    pub async fn run(self) -> Answer {
        let Self { connection, header, args, files } = self;
        if let Some(lower) = connection.shared_lower.get() {
            return Box::pin(lower.answer(header, args)).await;
        }
        let Connection { device, notices, .. } = &**connection;
        notices.note_request(header);
        connection.removals.note_request(header);
        if let Some(answer) = connection.answer_eviction(header, args, files).await {
            return answer;
        }
        if !connection.is_lower.initialized()
            && let Some(answer) = connection.answer_for_git(header, args, files).await
        {
            return answer;
        }
        connection.truncations.admit(header, args).await;
        let answer = self.carry_out().await?;
        notices.tell_of_change(device, header, args);
        Ok(answer)
    }

    async fn carry_out(mut self) -> Answer {
        let (files, ino) = (self.files, self.ino());
        match self.header.opcode {
            opcode::LOOKUP => self.look_up().await,
            opcode::GETATTR => {
                let attr = self.current_attributes().await?;
                attributes(attr, self.connection.validity_of(&attr))
            }
            opcode::STATX => {
                let attr = self.current_attributes().await?;
                extended_attributes(attr, self.connection.validity_of(&attr))
            }
            opcode::SETATTR => {
                let request: abi::SetattrIn = self.args.take()?;
                // An earlier store's write-back would undo the time. A truncation holds those back.
                if request.valid & (abi::set::MTIME | abi::set::SIZE) == abi::set::MTIME
                    && self.connection.may_have_stores(self.header.node)
                {
                    files.take_in_mmap_writes().await?;
                }
                let change = self.connection.set_ids.complete(self.header, change(request), files);
                let attr = files.setattr(ino, change.await?).await?;
                attributes(attr, self.connection.validity_of(&attr))
            }
            opcode::READLINK => Ok(vec![files.readlink(ino).await?]),
            opcode::READDIRPLUS => self.list().await,

            opcode::CREATE | opcode::TMPFILE => self.create().await,
            opcode::MKNOD => {
                let abi::MknodIn { mode, rdev, umask, .. } = self.args.take()?;
                let new = NewFile { rdev, ..self.new_file(mode, umask) };
                let attr = files.make(ino, self.args.name()?, new).await?;
                self.entry(attr)
            }
            opcode::MKDIR => {
                let abi::MkdirIn { mode, umask } = self.args.take()?;
                let new = self.new_file(libc::S_IFDIR | mode, umask);
                let attr = files.make(ino, self.args.name()?, new).await?;
                self.entry(attr)
            }
            opcode::SYMLINK => {
                let (name, target) = (self.args.name()?, self.args.name()?);
                let new = NewFile { target, ..self.new_file(libc::S_IFLNK | 0o777, 0) };
                self.entry(files.make(ino, name, new).await?)
            }
            opcode::LINK => {
                let attr = files.link(ino_of(self.args.take()?), ino, self.args.name()?).await?;
                self.entry(attr)
            }
            opcode::UNLINK => {
                let name = self.args.name()?;
                self.connection.removals.begin(files.lookup(ino, name).await?, self.header.thread);
                files.unlink(ino, name).await.and(DONE)
            }
            opcode::RMDIR => files.rmdir(ino, self.args.name()?).await.and(DONE),
            opcode::RENAME | opcode::RENAME2 => self.rename().await,

            opcode::READ => self.connection.read(self.header, self.args, files).await,
            opcode::WRITE => self.connection.write(self.header, self.args, files).await,
            opcode::FALLOCATE => self.connection.allocate(self.header, self.args, files).await,
            opcode::LSEEK => seek(files, ino, self.args.take()?).await,
            opcode::FSYNC | opcode::FSYNCDIR | opcode::SYNCFS => {
                match self.header.opcode {
                    opcode::SYNCFS => files.syncfs().await?,
                    _ => files.fsync().await?,
                }
                Box::pin(self.connection.evict_for(self.header)).await.and(DONE)
            }
            opcode::STATFS => statistics(files),

            opcode::GETXATTR => {
                if abi::asks_for_capabilities(self.header, self.args) {
                    self.connection.stale.note_writable(ino);
                    files.pass_gate().await;
                }
                let room: abi::Size = self.args.take()?;
                fit(room, vec![files.get_xattr(ino, self.args.name()?).await?])
            }
            opcode::LISTXATTR => {
                // The kernel guards the values of these, but leaves their names to the file system.
                let may_see = |name: &Bytes| self.header.uid == 0 || !name.starts_with(b"trusted.");
                let names = files.list_xattrs(ino).await?.into_iter().filter(may_see);
                fit(self.args.take()?, name_list(names))
            }
            opcode::SETXATTR => self.set_xattr().await,
            opcode::REMOVEXATTR => {
                let name = self.args.name()?;
                files.remove_xattr(ino, name).await?;
                self.connection.set_ids.note_removal(self.header, name);
                DONE
            }
            opcode::IOCTL => Err(Errno::NOTTY),
            // The kernel then stops asking, and does without or falls back on reads and writes.
            _ => Err(Errno::NOSYS),
        }
    }

    /// What the request is about, which for a name is its directory.
    fn ino(&self) -> u64 {
        ino_of(self.header.node)
    }

    async fn current_attributes(&self) -> Result<Attr, Errno> {
        if self.connection.may_have_stores(self.header.node) && { self.args }.take::<u32>()?
            & GETATTR_FH
            == 0
        {
            Box::pin(self.connection.date_mmap_writes(self.header, self.files)).await?;
        }
        let get = || self.files.getattr(self.ino());
        let look = || async { get().await.map(|attr| (attr, Some(attr.size))) };
        let attr = self.connection.in_step_with_kernel(self.header, look).await?;
        self.guard_answer(attr.ino);
        Ok(attr)
    }

    fn guard_answer(&self, ino: u64) {
        self.connection.removals.guard_answer(&self.connection.device, ino);
    }

    fn caller(&self) -> Owner {
        Owner { uid: self.header.uid, gid: self.header.gid }
    }

    fn new_file(&self, mode: u32, umask: u32) -> NewFile<'static> {
        NewFile { umask, ..NewFile::new(mode, self.caller()) }
    }

    /// Hands the kernel a reference to an inode.
    fn entry(&self, attr: Attr) -> Answer {
        self.connection.lookups.lock().add(attr.ino);
        // Others wait for this answer, unless they come by another name.
        let has_other_names = attr.nlink > 1 && !FileType::from_raw_mode(attr.mode).is_dir();
        let entry = if has_other_names { slow_entry_out(attr) } else { entry_out(attr) };
        answer_with(self.connection.limit_validity(entry, &attr))
    }

    async fn look_up(mut self) -> Answer {
        self.connection.note_name_request(self.files);
        let name = self.args.name()?;
        let Some(attr) = self.files.lookup(self.ino(), name).await? else { return absent() };
        self.guard_answer(attr.ino);
        self.entry(attr)
    }

    async fn create(mut self) -> Answer {
        let abi::CreateIn { flags, mode, umask, .. } = self.args.take()?;
        let (dir, new) = (self.ino(), self.new_file(mode, umask));
        let attr = match self.header.opcode {
            opcode::TMPFILE => self.files.make_unnamed(dir, new).await?,
            _ => self.files.make(dir, self.args.name()?, new).await?,
        };
        let opened = self.connection.opened(node_of(attr.ino), self.header.thread, flags)?;
        Ok([self.entry(attr)?, opened].concat())
    }

    async fn rename(mut self) -> Answer {
        let abi::Rename2In { new_dir, flags, .. } = match self.header.opcode {
            opcode::RENAME => abi::Rename2In { new_dir: self.args.take()?, ..Default::default() },
            _ => self.args.take()?,
        };
        let mode = match RenameFlags::from_bits_retain(flags) {
            none if none.is_empty() => RenameMode::Replace,
            RenameFlags::NOREPLACE => RenameMode::NoReplace,
            RenameFlags::EXCHANGE => RenameMode::Exchange,
            flags if flags - RenameFlags::NOREPLACE == RenameFlags::WHITEOUT => {
                let may_replace = !flags.contains(RenameFlags::NOREPLACE);
                RenameMode::Whiteout { may_replace, creator: self.caller() }
            }
            _ => return Err(Errno::INVAL),
        };
        let (from, to) = ((self.ino(), self.args.name()?), (ino_of(new_dir), self.args.name()?));
        let moved = self.files.lookup(from.0, from.1).await?;
        let (exchanged, replaced) = match (mode, self.files.lookup(to.0, to.1).await?) {
            (RenameMode::Exchange, other) => (other, None),
            (_, other) => (None, other),
        };
        self.connection.removals.begin(replaced, self.header.thread);
        self.files.rename(from, to, mode).await?;
        for (moved, into) in [(moved, to.0), (exchanged, from.0)] {
            let into = (from.0 != to.0).then_some(into);
            moved
                .into_iter()
                .for_each(|moved| Notices::tell_of_move(&self.connection.device, moved, into));
        }
        DONE
    }

    async fn list(mut self) -> Answer {
        self.connection.note_name_request(self.files);
        let abi::TransferIn { offset, size, .. } = self.args.take()?;
        // Other walkers go on to open or `stat` what they list. Git wants only the names, and making
        // the kernel's inodes for the files would be most of the cost of its `status`.
        let wants_only_names = self.connection.git_hook.is_lister_git(self.header.thread);
        let (mut listing, mut listed) = (Listing::new(size), Vec::new());
        let take = |DirEntry { name, cookie, attr }: DirEntry<'_>| {
            if !listing.has_room_for(name) {
                return false;
            }
            let is_bare = wants_only_names && !FileType::from_raw_mode(attr.mode).is_dir();
            let entry = if is_bare { abi::EntryOut::default() } else { slow_entry_out(attr) };
            let mut entry = self.connection.limit_validity(entry, &attr);
            entry.entry_valid *= u64::from(!needs_lookup(name));
            let cookie = cookie.unwrap_or_else(|| self.connection.cookies.lock().issue(name));
            listing.add(name, cookie, &attr, entry);
            // The kernel takes no reference for the dots either.
            if !is_bare && !matches!(name, b"." | b"..") {
                listed.push(attr.ino);
            }
            true
        };
        let after = self.connection.cookies.lock().name_of(offset)?;
        let from = after.as_deref().map_or(ListFrom::Cookie(offset), ListFrom::Name);
        self.files.read_dir(self.ino(), from, take).await?;
        listed.iter().for_each(|ino| self.guard_answer(*ino));
        let mut lookups = self.connection.lookups.lock();
        listed.into_iter().for_each(|ino| lookups.add(ino));
        listing.into_answer()
    }

    async fn set_xattr(mut self) -> Answer {
        let abi::SetxattrIn { size, flags, acl_flags, .. } = self.args.take()?;
        let mode = match XattrFlags::from_bits_retain(flags) {
            XattrFlags::CREATE => XattrMode::Create,
            XattrFlags::REPLACE => XattrMode::Replace,
            _ => XattrMode::Either,
        };
        let (name, value) = (self.args.name()?, self.args.bytes(size)?);
        if is_acl(name) {
            let drop_set_gid = acl_flags & abi::SETXATTR_ACL_KILL_SGID != 0;
            return self.files.set_acl(self.ino(), name, Some(value), drop_set_gid).await.and(DONE);
        }
        self.files.set_xattr(self.ino(), name, value, mode).await.and(DONE)
    }
}

pub async fn seek(files: &Workspace, ino: u64, request: abi::LseekIn) -> Answer {
    let to = if request.whence == libc::SEEK_DATA { Seek::Data } else { Seek::Hole };
    answer_with(files.seek(ino, request.offset, to).await?)
}

pub fn name_list(names: impl Iterator<Item = Bytes>) -> Vec<Bytes> {
    names.flat_map(|name| [name, Bytes::from_static(b"\0")]).collect()
}

pub fn statistics(files: &Workspace) -> Answer {
    let (quota, left) = files.space();
    let blocks_free = left.bytes / u64::from(BLOCK_BYTES);
    answer_with(abi::StatfsOut {
        blocks: quota.bytes / u64::from(BLOCK_BYTES),
        blocks_free,
        blocks_available: blocks_free,
        files: quota.inodes,
        files_free: left.inodes,
        block_size: BLOCK_BYTES,
        fragment_size: BLOCK_BYTES,
        name_max: NAME_BYTES_MAX,
        ..Default::default()
    })
}

/// Answers a call on extended attributes, which asks only for the size if it has no room.
pub fn fit(room: abi::Size, value: Vec<Bytes>) -> Answer {
    let size = value.iter().map(Bytes::len).sum::<usize>() as u32;
    match room.size {
        0 => answer_with(abi::Size { size, padding: 0 }),
        room if room < size => Err(Errno::RANGE),
        _ => Ok(value),
    }
}
