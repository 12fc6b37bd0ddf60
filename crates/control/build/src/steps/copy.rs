//! `COPY`, and the last part of `ADD`.
//!
//! Data from another base is only pointed to. The context's is stored again, since the context is
//! deleted after the build, and since reading it checks the hashes from which the step's key was made.

use std::collections::HashMap;

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_server::{BaseFiles, StepName};
use forklog_tree::{Entry, Extent, Ino, Inode, Key, Kind, Link, Tree};
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::{Serialize, Serializer};

use super::add::{IMPLIED_DIRECTORY_MODE, download, unpack};
use super::context::Context;
use super::editor::Editor;
use super::ownership::{Chmod, Overrides, ROOT, owner_in};
use super::paths::Way;
use super::sources::{Files, LISTING_BYTES, Member};
use crate::builder::Builder;
use crate::dockerfile::Variables;

/// How much of the context is read at once.
const BATCH_BYTES: u64 = 8 << 20;
/// A batch, and the packs that are not yet stored.
const BUFFER_BYTES: u64 = 64 << 20;

#[derive(Serialize)]
pub struct Copying {
    pub inputs: Vec<Input>,
    #[serde(serialize_with = "by_id")]
    pub from: Option<BaseFiles>,
    /// It is absolute.
    pub destination: String,
    /// Whether the destination was written as a directory's name, as with a last slash.
    pub is_into_directory: bool,
    pub chown: Option<String>,
    pub chmod: Option<String>,
    /// For an `ADD`, the variables of the commands that download and unpack.
    pub add: Option<Variables>,
}

fn by_id<S: Serializer>(base: &Option<BaseFiles>, to: S) -> Result<S::Ok, S::Error> {
    base.as_ref().map(|base| base.id).serialize(to)
}

#[derive(Serialize)]
pub enum Input {
    /// A path, which may have wildcards.
    Files(String),
    Url(String),
    Text {
        name: String,
        text: String,
    },
}

/// One file or directory to copy.
pub enum Item<'a> {
    Text {
        name: &'a str,
        text: &'a str,
    },
    InContext(Files<'a>, Member),
    InBase(BaseFiles, Member),
    /// The directory into which an archive has been unpacked.
    Unpacked(BaseFiles, Member),
}

impl Copying {
    /// A copy of whatever is given to [`Self::place`], with no flag.
    pub fn to(destination: String) -> Self {
        Self {
            inputs: Vec::new(),
            from: None,
            destination,
            is_into_directory: false,
            chown: None,
            chmod: None,
            add: None,
        }
    }

    pub async fn perform(
        &self,
        builder: &Builder<'_>,
        parent: &BaseFiles,
        context: Option<&Context>,
        step: &StepName,
    ) -> Result<BaseFiles> {
        let mut items = Vec::new();
        for input in &self.inputs {
            match (input, &self.from) {
                (Input::Text { name, text }, _) => items.push(Item::Text { name, text }),
                (Input::Url(url), _) => {
                    let env = self.add.clone().unwrap_or_default();
                    items.push(download(builder, parent, url, env, step).await?);
                }
                (Input::Files(source), Some(from)) => {
                    let found =
                        find(builder, Files { tree: &from.tree, filter: None }, source).await?;
                    items.extend(found.into_iter().map(|it| Item::InBase(from.clone(), it)));
                }
                (Input::Files(source), None) => {
                    let files = context.ok_or_else(|| Error::invalid("it has no context"))?.files();
                    for member in find(builder, files, source).await? {
                        items.push(match &self.add {
                            Some(env) => unpack(builder, parent, files, member, env, step).await?,
                            None => Item::InContext(files, member),
                        });
                    }
                }
            }
        }
        self.place(builder, parent, items, step).await
    }

    pub async fn place(
        &self,
        builder: &Builder<'_>,
        parent: &BaseFiles,
        items: Vec<Item<'_>>,
        step: &StepName,
    ) -> Result<BaseFiles> {
        let owner = match &self.chown {
            Some(who) => Some(owner_in(&parent.tree, who).await?),
            None => None,
        };
        let asked =
            Overrides { owner, chmod: self.chmod.as_deref().map(Chmod::parse).transpose()? };
        let others = Vec::from_iter(items.iter().filter_map(|item| match item {
            Item::InBase(base, _) | Item::Unpacked(base, _) => Some(base.id),
            Item::Text { .. } | Item::InContext(..) => None,
        }));
        let editor = Editor::open(builder.bases, Some(parent), others).await?;
        let is_one_of_several = items.len() > 1;
        let mut copier =
            Copier { copying: self, editor, asked, is_one_of_several, unread: Unread::default() };
        for item in items {
            copier.add(item).await?;
        }
        copier.store_unread().await?;
        copier.editor.publish(step).await
    }
}

async fn find(builder: &Builder<'_>, files: Files<'_>, source: &str) -> Result<Vec<Member>> {
    files.matches(source, &builder.bases.work().reserve(LISTING_BYTES).await?).await
}

struct Copier<'a> {
    copying: &'a Copying,
    editor: Editor<'a>,
    asked: Overrides,
    is_one_of_several: bool,
    unread: Unread,
}

/// The context's extents that have yet to be stored again. Small files share their reads this way.
#[derive(Default)]
struct Unread {
    extents: Vec<((Ino, u64), Extent)>,
    bytes: u64,
    has_buffers: bool,
}

impl Copier<'_> {
    async fn add(&mut self, item: Item<'_>) -> Result<()> {
        let asked = self.asked.clone();
        match item {
            Item::Text { name, text } => {
                let (dir, name) = self.place_for_file(name.to_owned().into()).await?;
                let (size, empty) =
                    (text.len() as u64, Inode::new(Kind::File, 0o644, self.editor.now));
                let inode = asked.apply(Inode { size, allocated: size, ..empty });
                let ino = self.editor.create(dir, name, inode).await?;
                self.editor.write(vec![(ino, 0)], vec![text.to_owned().into()]).await
            }
            Item::InContext(files, top) => {
                let overrides = Overrides { owner: asked.owner.or(Some(ROOT)), ..asked };
                self.add_tree(files, top, &overrides, false).await
            }
            Item::InBase(BaseFiles { tree, .. }, top) => {
                self.add_tree(Files { tree: &tree, filter: None }, top, &asked, false).await
            }
            Item::Unpacked(BaseFiles { tree, .. }, top) => {
                let overrides = Overrides { chmod: None, ..asked };
                self.add_tree(Files { tree: &tree, filter: None }, top, &overrides, true).await
            }
        }
    }

    /// The directory and the name that a source which is no directory gets.
    async fn place_for_file(&mut self, own_name: Bytes) -> Result<(Ino, Bytes)> {
        let mut way = Way::to(&self.editor.tree, self.copying.destination.as_bytes()).await?;
        let is_directory = way.end().is_some_and(|it| it.kind == Kind::Directory);
        let name = match way.0.pop_if(|_| !is_directory && !self.copying.is_into_directory) {
            Some(_) if self.is_one_of_several => {
                return Err(Error::invalid(
                    "with several sources, the destination must end with /",
                ));
            }
            Some((name, _)) => name,
            None => own_name,
        };
        Ok((self.editor.make_directories(&way.path(), &self.asked).await?, name))
    }

    async fn add_tree(
        &mut self,
        files: Files<'_>,
        top: Member,
        overrides: &Overrides,
        is_unpacked: bool,
    ) -> Result<()> {
        let (mut dirs, mut copies) = (Vec::new(), HashMap::new());
        for Member { name, entry, depth, .. } in files.walk(top, &self.editor.job).await? {
            dirs.truncate(depth);
            let (dir, name) = match dirs.last() {
                Some(dir) => (*dir, name),
                // Of a directory that is itself a source, only the contents are copied.
                None if entry.kind == Kind::Directory => {
                    let path = self.copying.destination.as_bytes();
                    dirs.push(self.editor.make_directories(path, &self.asked).await?);
                    continue;
                }
                None => self.place_for_file(name).await?,
            };
            let inode = overrides.apply(files.tree.named_inode(entry.ino).await?);
            let ino = if entry.kind == Kind::Directory {
                let is_implied = is_unpacked && inode.mode == IMPLIED_DIRECTORY_MODE;
                let ino = self.add_directory(dir, name, inode, is_implied).await?;
                dirs.push(ino);
                ino
            } else if let Some(&ino) = copies.get(&entry.ino) {
                self.editor.link(dir, name, Entry { ino, ..entry }).await?;
                continue;
            } else {
                let ino = self.editor.create(dir, name, inode).await?;
                copies.extend((inode.nlink > 1).then_some((entry.ino, ino)));
                self.add_contents(files, entry, inode.size, ino).await?;
                ino
            };
            self.add_xattrs(files.tree, entry.ino, ino).await?;
        }
        Ok(())
    }

    async fn add_directory(
        &mut self,
        dir: Ino,
        name: Bytes,
        model: Inode,
        is_implied: bool,
    ) -> Result<Ino> {
        let Inode { mode, uid, gid, mtime, .. } = model;
        match self.editor.tree.lookup(dir, &name).await? {
            None if is_implied => {
                self.editor.create(dir, name, Inode { mode: 0o755, ..model }).await
            }
            None => self.editor.create(dir, name, model).await,
            Some(Entry { kind: Kind::Directory, ino }) if !is_implied => self
                .editor
                .change(ino, |old| Inode { mode, uid, gid, mtime, ..old })
                .await
                .map(|()| ino),
            // A symlink, such as `/bin` in many images, leads to the directory that gets the files.
            Some(_) => {
                let path = self.editor.tree.path_of(&Link { parent: dir, name }).await?;
                self.editor.make_directories(&path, &self.asked).await
            }
        }
    }

    async fn add_xattrs(&mut self, tree: &Tree, source: Ino, ino: Ino) -> Result<()> {
        for (name, value) in tree.xattrs(source).await? {
            // This label belongs to the machine that the file came from.
            if name != "security.selinux" {
                self.editor.set(Key::Xattr { ino, name }, value).await?;
            }
        }
        Ok(())
    }

    async fn add_contents(
        &mut self,
        files: Files<'_>,
        source: Entry,
        size: u64,
        ino: Ino,
    ) -> Result<()> {
        if source.kind == Kind::Symlink {
            return self.editor.set(Key::Target(ino), files.tree.target(source.ino).await?).await;
        }
        let mut pages = files.tree.extent_pages(source.ino, 0..size);
        while let Some(page) = pages.try_next().await? {
            for (offset, extent) in page {
                let Some(chunk) = extent.chunk().filter(|_| files.filter.is_some()) else {
                    self.editor.set_extent(ino, offset, &extent).await?;
                    continue;
                };
                self.unread.extents.push(((ino, offset), extent));
                self.unread.bytes += u64::from(chunk.len);
                if self.unread.bytes >= BATCH_BYTES {
                    if !std::mem::replace(&mut self.unread.has_buffers, true) {
                        self.editor.job.charge(BUFFER_BYTES).await?;
                    }
                    self.store_unread().await?;
                }
            }
        }
        Ok(())
    }

    async fn store_unread(&mut self) -> Result<()> {
        let (places, extents): (_, Vec<_>) = self.unread.extents.drain(..).unzip();
        let chunks = self.editor.tree.chunks();
        chunks.prefetch(extents.iter().filter_map(Extent::chunk));
        let runs = try_join_all(extents.iter().map(|extent| extent.read(chunks))).await?;
        self.unread.bytes = 0;
        self.editor.write(places, runs).await
    }
}
