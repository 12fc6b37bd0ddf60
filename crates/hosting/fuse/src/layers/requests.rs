//! Answers the requests of a shared lower. Nothing in it ever changes, so it keeps no count of the
//! kernel's references, and the kernel keeps every answer for good.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use forklog_git::HOOK_FILE;
use forklog_git_hook::work_tree;
use forklog_tree::{Entry, Ino};
use forklog_workspace::{Attr, DirEntry, FsResult, ListFrom, Workspace};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::base::{Base, Start};
use super::followers::{Followers, HOLD};
use super::nodes::{Node, shown_number};
use super::pins::Pins;
use super::xattrs::{is_shown, shown_of};
use crate::connection::{Cookies, fit, name_list, seek, statistics};
use crate::fuse::abi::{self, Args, InHeader, opcode};
use crate::fuse::{
    Answer, FOREVER_SECONDS, Listing, absent, answer_with, attributes, entry_out,
    extended_attributes,
};
use crate::git_hook::{INDEX_LOCK, link_target};

pub const BASE_NAME: &str = "base";
/// As those of the hook's files, it fits 32 bits and is far from the numbers that trees count.
const HOOK_LINK_NUMBER: u64 = u32::MAX as u64;
const FOREVER: Duration = Duration::from_secs(FOREVER_SECONDS);

pub struct LowerFiles {
    base: Arc<Base>,
    /// See [`super::xattrs`].
    serves_xattrs: bool,
    /// Set before any overlay is mounted.
    pub pins: OnceLock<Arc<Pins>>,
    cookies: Mutex<Cookies>,
    followers: Mutex<Followers>,
}

/// The inode that a node shows, and the delta that it is in.
struct Place {
    ino: Ino,
    start: Option<Arc<Start>>,
}

impl LowerFiles {
    pub fn new(base: Arc<Base>, serves_xattrs: bool) -> Arc<Self> {
        Arc::new(Self {
            base,
            serves_xattrs,
            pins: OnceLock::new(),
            cookies: Mutex::default(),
            followers: Mutex::default(),
        })
    }

    pub async fn answer(&self, header: InHeader, mut args: Args<'_>) -> Answer {
        let node = Node::of(header.node);
        let place = self.place_of(node)?;
        let (files, ino) = (self.files_of(&place), place.ino.0);
        match header.opcode {
            opcode::LOOKUP => {
                let name = args.name()?;
                let found = match self.look_up(node, &place, name).await? {
                    None if name == HOOK_FILE.as_bytes() => self.hook_link(&place).await?,
                    // The kernel keeps neither error, and so asks again for the next caller.
                    None if name == INDEX_LOCK => {
                        let is_refused = self.base.optional_locks.is_refused(header.thread).await;
                        return Err(if is_refused { Errno::EXIST } else { Errno::NOENT });
                    }
                    found => found,
                };
                found.map_or_else(absent, |attr| answer_with(entry_out(attr)))
            }
            opcode::GETATTR => attributes(self.attr(node).await?, FOREVER),
            opcode::STATX => extended_attributes(self.attr(node).await?, FOREVER),
            opcode::READLINK => match node {
                Node::HookLink(number) => Ok(vec![link_target(number).into()]),
                _ => Ok(vec![files.readlink(ino).await?]),
            },
            opcode::READDIRPLUS if node == Node::Top => Ok(Vec::new()),
            opcode::READDIRPLUS => {
                let request: abi::TransferIn = args.take()?;
                if request.offset == 0
                    && self.followers.lock().must_wait(header.node, header.thread)
                {
                    tokio::time::sleep(HOLD).await;
                }
                self.list(node, &place, request).await
            }
            opcode::READ => {
                let abi::TransferIn { offset, size, .. } = args.take()?;
                files.read(ino, offset, size).await
            }
            opcode::LSEEK => seek(files, ino, args.take()?).await,
            opcode::STATFS => statistics(files),
            opcode::GETXATTR if self.serves_xattrs => {
                let (room, name) = (args.take()?, args.name()?);
                let is_real = matches!(node, Node::Base(_) | Node::Delta { .. });
                let all = match is_real && is_shown(name) {
                    true => shown_of(files, place.ino).await?,
                    false => Vec::new(),
                };
                fit(room, vec![all.into_iter().find(|it| it.0 == name).ok_or(Errno::NODATA)?.1])
            }
            opcode::LISTXATTR => {
                if self.attr(node).await?.mode & libc::S_IFMT != libc::S_IFDIR {
                    self.pins.get().ok_or(Errno::IO)?.pin(header.node).await?;
                }
                let all = match self.serves_xattrs {
                    true => shown_of(files, place.ino).await?,
                    false => Vec::new(),
                };
                fit(args.take()?, name_list(all.into_iter().map(|(name, _)| name)))
            }
            opcode::IOCTL => Err(Errno::NOTTY),
            // The kernel then stops asking.
            _ => Err(Errno::NOSYS),
        }
    }

    /// A node that is in no tree takes its times and its owner from the base's root.
    fn place_of(&self, node: Node) -> FsResult<Place> {
        Ok(match node {
            Node::Base(ino) => Place { ino, start: None },
            Node::Delta { serial, index } => {
                let start = self.base.start(serial)?;
                let ino = start.layer()?.delta.ino_at(index).ok_or(Errno::STALE)?;
                Place { ino, start: Some(start) }
            }
            _ => Place { ino: Ino::ROOT, start: None },
        })
    }

    fn files_of<'a>(&'a self, place: &'a Place) -> &'a Workspace {
        place.start.as_ref().map_or(&self.base.files, |start| &start.files)
    }

    async fn attr(&self, node: Node) -> FsResult<Attr> {
        let place = self.place_of(node)?;
        let attr = shown_as(node, self.files_of(&place).getattr(place.ino.0).await?);
        Ok(match node {
            Node::Top => Attr { mode: libc::S_IFDIR | 0o500, uid: 0, gid: 0, ..attr },
            Node::Whiteout => Attr { mode: libc::S_IFCHR, size: 0, blocks: 0, nlink: 1, ..attr },
            Node::HookLink(number) => {
                let (mode, size) = (libc::S_IFLNK | 0o777, link_target(number).len() as u64);
                Attr { number: HOOK_LINK_NUMBER, mode, size, blocks: 0, nlink: 1, ..attr }
            }
            Node::Base(_) | Node::Delta { .. } => attr,
        })
    }

    async fn look_up(&self, dir: Node, place: &Place, name: &[u8]) -> FsResult<Option<Attr>> {
        let found = match &place.start {
            Some(start) => match start.layer()?.delta.lookup(place.ino, name) {
                Some(entry) => node_in(start, entry)?,
                None => return Ok(None),
            },
            None if dir != Node::Top => {
                return Ok(self.base.files.lookup(place.ino.0, name).await?.map(of_base));
            }
            None if name == BASE_NAME.as_bytes() => Node::Base(Ino::ROOT),
            None => {
                let serial = str::from_utf8(name).ok().and_then(|it| it.parse().ok());
                Node::Delta { serial: serial.ok_or(Errno::NOENT)?, index: 0 }
            }
        };
        self.attr(found).await.map(Some)
    }

    /// Only a `.git` has one. An overlay cannot keep a program from making a file of that name, and the
    /// link hides no such file: git then includes that, as it would outside forklog.
    async fn hook_link(&self, dir: &Place) -> FsResult<Option<Attr>> {
        let (files, ino) = (self.files_of(dir), dir.ino);
        let top = files.inspect(|files| async move { work_tree(files.tree(), ino).await }).await?;
        if top.is_none() || files.lookup(ino.0, HOOK_FILE.as_bytes()).await?.is_some() {
            return Ok(None);
        }
        self.attr(Node::HookLink(files.getattr(ino.0).await?.number as u32)).await.map(Some)
    }

    async fn list(&self, dir: Node, place: &Place, request: abi::TransferIn) -> Answer {
        let mut listing = Listing::new(request.size);
        if let Some(start) = &place.start {
            // Overlayfs works out both dots' numbers by itself.
            let dots = [&b"."[..], b".."].map(|name| Ok((name, dir)));
            let names = start.layer()?.delta.names_in(place.ino);
            let skipped = (request.offset as usize).saturating_sub(dots.len()).min(names.len());
            let names = names[skipped..].iter().map(|it| node_in(start, it.1).map(|n| (&*it.0, n)));
            let rest = dots.into_iter().skip(request.offset as usize).chain(names);
            for (named, cookie) in rest.zip(request.offset + 1..) {
                let (name, node) = named?;
                if !listing.has_room_for(name) {
                    break;
                }
                let attr = self.attr(node).await?;
                listing.add(name, cookie, &attr, entry_out(attr));
            }
        } else {
            let after = self.cookies.lock().name_of(request.offset)?;
            let from = after.as_deref().map_or(ListFrom::Cookie(request.offset), ListFrom::Name);
            let take = |DirEntry { name, cookie, attr }: DirEntry<'_>| {
                let (fits, attr) = (listing.has_room_for(name), of_base(attr));
                if fits {
                    let cookie = cookie.unwrap_or_else(|| self.cookies.lock().issue(name));
                    listing.add(name, cookie, &attr, entry_out(attr));
                }
                fits
            };
            self.base.files.read_dir(place.ino.0, from, take).await?;
        }
        listing.into_answer()
    }
}

fn node_in(start: &Start, entry: Option<Entry>) -> FsResult<Node> {
    let Some(Entry { ino, .. }) = entry else { return Ok(Node::Whiteout) };
    let index = start.layer()?.delta.index_of(ino).ok_or(Errno::STALE)?;
    Ok(Node::Delta { serial: start.serial, index })
}

fn of_base(attr: Attr) -> Attr {
    shown_as(Node::Base(Ino(attr.ino)), attr)
}

fn shown_as(node: Node, attr: Attr) -> Attr {
    Attr { ino: node.id(), number: shown_number(attr.number), ..attr }
}
