//! Makes a step's base by editing its parent's stored tree, with no mount.

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result, Timestamp};
use forklog_server::{BaseDraft, BaseFiles, BuildBases, StepName};
use forklog_tree::{
    Entry, Extent, Ino, Inode, Key, Kind, Numbering, PackWriter, Quoted, Tree, is_name,
};
use futures::TryStreamExt;

use super::ownership::{Chmod, Overrides};
use super::paths::Way;

/// Enough for a small edit. A larger one charges for each key.
const FIRST_BYTES: u64 = 4 << 20;
/// What an edit costs until it is stored, besides twice its own bytes.
const EDIT_COST_BYTES: usize = 300;
const NAME_BYTES_MAX: usize = 255;
const SETGID: u16 = 0o2000;
const KEYS_PER_PAGE: usize = 1024;

pub struct Editor<'a> {
    pub tree: Tree,
    pub job: Reservation,
    bases: &'a BuildBases,
    draft: BaseDraft,
    numbering: Numbering,
    pub now: Timestamp,
}

impl<'a> Editor<'a> {
    /// The new base may name the chunks of its parent.
    pub async fn open(bases: &'a BuildBases, parent: Option<&BaseFiles>) -> Result<Self> {
        let shared = Vec::from_iter(parent.map(|base| base.id));
        let (draft, now) = (bases.begin(shared).await?, bases.now());
        let root = Overrides::default().apply(Inode::new(Kind::Directory, 0o755, now));
        let empty = || Tree::empty(draft.writer.chunks().clone(), &root);
        let tree = parent.map_or_else(empty, |base| base.tree.clone());
        let job = bases.work().reserve_shared(FIRST_BYTES).await?;
        Ok(Self { numbering: Numbering::of(&tree).await?, tree, job, bases, draft, now })
    }

    pub async fn publish(mut self, name: &StepName) -> Result<BaseFiles> {
        self.set(Key::NextNumber, self.numbering.encode()).await?;
        self.bases.store_step(self.draft, &self.tree, name).await
    }

    /// Leaves each inode number with one inode, and changes nothing else.
    pub async fn renumber(&mut self) -> Result<()> {
        for ino in self.tree.number_faults(&self.job).await?.repeated {
            let number = Some(self.numbering.take());
            let inode = Inode { number, ..self.tree.named_inode(ino).await? };
            self.set(Key::Inode(ino), inode.encode()).await?;
        }
        Ok(())
    }

    /// Gives the directory that `path` leads to, and makes whatever is missing on the way.
    pub async fn make_directories(&mut self, path: &[u8], overrides: &Overrides) -> Result<Ino> {
        self.make_directories_under(Ino::ROOT, path, overrides).await
    }

    /// As [`Self::make_directories`], with `dir` for the root.
    pub async fn make_directories_under(
        &mut self,
        mut dir: Ino,
        path: &[u8],
        overrides: &Overrides,
    ) -> Result<Ino> {
        // BuildKit gives these a mode only if it is a number.
        let mode = if let Some(Chmod::Octal(mode)) = overrides.chmod { mode } else { 0o755 };
        let inode = Inode { mode, ..overrides.apply(Inode::new(Kind::Directory, mode, self.now)) };
        for (name, entry) in Way::under(&self.tree, dir, path).await?.names {
            dir = match entry {
                Some(Entry { kind: Kind::Directory, ino }) => ino,
                Some(_) => {
                    let (name, path) = (Quoted(&name), Quoted(path));
                    return Err(Error::invalid(format!("{name} in {path} is not a directory")));
                }
                None => {
                    let (above, mut inode) = (self.tree.named_inode(dir).await?, inode);
                    if above.mode & SETGID != 0 {
                        inode.mode |= SETGID;
                        inode.gid = if overrides.owner.is_some() { inode.gid } else { above.gid };
                    }
                    self.create(dir, name, inode).await?
                }
            };
        }
        Ok(dir)
    }

    /// Makes an inode like `model`, in place of any file that has the name.
    pub async fn create(&mut self, dir: Ino, name: Bytes, model: Inode) -> Result<Ino> {
        let upload = self.draft.writer.upload();
        let (number, ino) = self.numbering.take_with_id(&self.tree, upload, |_| false).await?;
        let nlink = u32::from(model.kind == Kind::Directory);
        let inode = Inode { nlink, number: Some(number), btime: Some(self.now), ..model };
        self.set(Key::Inode(ino), inode.encode()).await?;
        self.link(dir, name, Entry { ino, kind: model.kind }).await.map(|()| ino)
    }

    /// Gives a file other bytes, and the size and times of `model`. It keeps its attributes and its other names.
    pub async fn rewrite(
        &mut self,
        dir: Ino,
        name: Bytes,
        model: Inode,
        bytes: Bytes,
    ) -> Result<()> {
        let ino = match self.tree.lookup(dir, &name).await? {
            Some(Entry { kind: Kind::File, ino }) => {
                let (old, size) = (self.tree.clone(), self.tree.named_inode(ino).await?.size);
                let mut pages = old.extent_pages(ino, 0..size);
                while let Some(page) = pages.try_next().await? {
                    for (offset, _) in page {
                        self.edit(Key::Extent { ino, offset }.encode(), None).await?;
                    }
                }
                let Inode { size, allocated, mtime, .. } = model;
                self.change(ino, |old| Inode { size, allocated, mtime, ..old }).await?;
                ino
            }
            _ => self.create(dir, name, model).await?,
        };
        self.write(vec![(ino, 0)], vec![bytes]).await
    }

    /// Gives an inode a name, in place of any file that has it.
    pub async fn link(&mut self, dir: Ino, name: Bytes, entry: Entry) -> Result<()> {
        if !is_name(&name) || name.len() > NAME_BYTES_MAX {
            return Err(Error::invalid(format!("no file can have the name {}", Quoted(&name))));
        }
        match self.tree.lookup(dir, &name).await? {
            Some(old) if old == entry => return Ok(()),
            Some(Entry { kind: Kind::Directory, .. }) => {
                let name = Quoted(&name);
                return Err(Error::invalid(format!("a file cannot replace the directory {name}")));
            }
            Some(old) => self.drop_name(old.ino, dir, name.clone()).await?,
            None => {}
        }
        self.set(Key::Link { ino: entry.ino, parent: dir, name: name.clone() }, Bytes::new())
            .await?;
        self.set(Key::Entry { dir, name }, entry.encode()).await?;
        self.change(entry.ino, |inode| Inode { nlink: inode.nlink + 1, ..inode }).await?;
        let (mtime, subdirectories) = (self.now, u32::from(entry.kind == Kind::Directory));
        self.change(dir, |dir| Inode { nlink: dir.nlink + subdirectories, mtime, ..dir }).await
    }

    pub async fn change(&mut self, ino: Ino, change: impl FnOnce(Inode) -> Inode) -> Result<()> {
        let inode = Inode { ctime: self.now, ..change(self.tree.named_inode(ino).await?) };
        self.set(Key::Inode(ino), inode.encode()).await
    }

    /// Each new name has dated its directory. A later member may also have replaced one.
    pub async fn restore_dates(&mut self, directories: Vec<(Ino, Timestamp)>) -> Result<()> {
        for (ino, mtime) in directories {
            if self.tree.inode(ino).await?.is_some() {
                self.change(ino, |dir| Inode { mtime, ..dir }).await?;
            }
        }
        Ok(())
    }

    pub async fn set_xattrs(&mut self, ino: Ino, xattrs: Vec<(Bytes, Bytes)>) -> Result<()> {
        for (name, value) in xattrs {
            // This label belongs to the machine that the file came from.
            if name != "security.selinux" {
                self.set(Key::Xattr { ino, name }, value).await?;
            }
        }
        Ok(())
    }

    pub fn writer(&self) -> &PackWriter {
        &self.draft.writer
    }

    /// Stores runs of bytes of files that have just been made.
    pub async fn write(&mut self, places: Vec<(Ino, u64)>, runs: Vec<Bytes>) -> Result<()> {
        for ((ino, mut offset), extents) in
            places.into_iter().zip(self.draft.writer.put_data(runs).await?)
        {
            // A later file of the same step may have replaced it.
            if self.tree.inode(ino).await?.is_none() {
                continue;
            }
            for extent in extents {
                self.set_extent(ino, offset, &extent).await?;
                offset += extent.len();
            }
        }
        Ok(())
    }

    pub async fn set_extent(&mut self, ino: Ino, offset: u64, extent: &Extent) -> Result<()> {
        self.set(Key::Extent { ino, offset }, extent.encode()).await
    }

    pub async fn set(&mut self, key: Key, value: Bytes) -> Result<()> {
        self.edit(key.encode(), Some(value)).await
    }

    async fn edit(&mut self, key: Bytes, value: Option<Bytes>) -> Result<()> {
        let bytes = key.len() + value.as_ref().map_or(0, Bytes::len);
        self.tree.raw_mut().set(key, value);
        tokio::task::coop::consume_budget().await;
        self.job.charge((EDIT_COST_BYTES + 2 * bytes) as u64).await
    }

    /// Takes a name away, and with a directory all that is in it.
    pub async fn remove(&mut self, dir: Ino, name: Bytes, entry: Entry) -> Result<()> {
        self.edit(Key::Entry { dir, name: name.clone() }.encode(), None).await?;
        let subdirectories = u32::from(entry.kind == Kind::Directory);
        self.change(dir, |dir| Inode { nlink: dir.nlink - subdirectories, ..dir }).await?;
        let mut names = vec![(dir, name, entry.ino)];
        while let Some((dir, name, ino)) = names.pop() {
            let inside = self.tree.entries_within(ino, &self.job, EDIT_COST_BYTES as u64).await?;
            names.extend(inside.into_iter().map(|it| (ino, it.name, it.entry.ino)));
            self.drop_name(ino, dir, name).await?;
        }
        Ok(())
    }

    async fn drop_name(&mut self, ino: Ino, parent: Ino, name: Bytes) -> Result<()> {
        let Inode { kind, nlink, .. } = self.tree.named_inode(ino).await?;
        if nlink > 1 && kind != Kind::Directory {
            self.edit(Key::Link { ino, parent, name }.encode(), None).await?;
            return self.change(ino, |inode| Inode { nlink: inode.nlink - 1, ..inode }).await;
        }
        let mut rest = Key::all_of(ino);
        loop {
            let page = self.tree.raw().scan(&rest, KEYS_PER_PAGE).await?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            rest = rest.after(last);
            for (key, _) in page {
                self.edit(key, None).await?;
            }
        }
    }
}
