//! `COPY`, and the last part of `ADD`.
//!
//! All data is stored again. So the step keeps neither the context nor another stage from being freed,
//! and reading the data checks the hashes from which the step's key was made.

use std::collections::HashMap;

use bytes::Bytes;
use forklog_core::{Error, Result};
use forklog_server::{BaseFiles, StepName};
use forklog_tree::{Entry, Extent, Ino, Inode, Key, Kind, Link, Tree};
use futures::TryStreamExt;
use futures::future::try_join_all;
use serde::Serialize;

use super::add::{download, find_archives};
use super::context::Context;
use super::editor::Editor;
use super::ownership::{Chmod, Overrides, ROOT, home_in, owner_in};
use super::paths::Way;
use super::sources::{Files, Member};
use super::unpack::unpack;
use crate::builder::Builder;
use crate::dockerfile::Variables;

/// How much data is read at once.
const BATCH_BYTES: u64 = 8 << 20;
/// A batch, and the packs that are not yet stored.
const BUFFER_BYTES: u64 = 64 << 20;

#[derive(Default, Serialize)]
pub struct Copying {
    pub inputs: Vec<Input>,
    /// The step's key has the files that are copied from it.
    #[serde(skip)]
    pub from: Option<BaseFiles>,
    /// It is absolute, unless there is an `e2b_user`.
    pub destination: String,
    /// Whether the destination was written as a directory's name, as with a last slash.
    pub is_into_directory: bool,
    pub chown: Option<String>,
    pub chmod: Option<String>,
    /// Makes it copy as a template of E2B's does. A relative destination is in this user's home, a source that is
    /// a symlink is copied as one, and the directories on the way do not get the `chmod`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub e2b_user: Option<String>,
    /// For an `ADD`, the variables of the commands that download and decompress.
    pub add: Option<Variables>,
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
    Member(Files<'a>, Member),
    /// A plain tar file, whose members are wanted.
    Archive(&'a Tree, Ino),
}

impl Copying {
    pub fn sources(&self) -> Vec<&str> {
        Vec::from_iter(self.inputs.iter().filter_map(|input| match input {
            Input::Files(source) => Some(&**source),
            _ => None,
        }))
    }

    /// The tree that its sources are in, if it has any.
    pub fn files<'a>(&'a self, context: Option<&'a Context>) -> Option<Files<'a>> {
        let other = self.from.as_ref().map(|base| Files {
            tree: &base.tree,
            filter: None,
            keeps_links: self.e2b_user.is_some(),
        });
        other.or(context.map(Context::files)).filter(|_| !self.sources().is_empty())
    }

    pub async fn perform(
        &self,
        builder: &Builder<'_>,
        parent: &BaseFiles,
        context: Option<&Context>,
        step: &StepName,
    ) -> Result<BaseFiles> {
        // The commands come first, so that no memory is reserved while they run.
        let (files, mut downloads, mut archives) =
            (self.files(context), HashMap::new(), HashMap::new());
        for input in &self.inputs {
            if let (Input::Url(url), Some(env)) = (input, &self.add) {
                downloads.insert(url, download(builder, parent, url, env, step).await?);
            }
        }
        if let (Some(files), Some(env)) = (files, &self.add) {
            archives = find_archives(builder, parent, files, &self.sources(), env, step).await?;
        }
        let mut copier = self.start(builder, parent).await?;
        for input in &self.inputs {
            match input {
                Input::Text { name, text } => copier.add(Item::Text { name, text }).await?,
                Input::Url(url) => {
                    let (tree, file) = &downloads[url];
                    copier.add(Item::Member(Files::all_of(tree), file.clone())).await?;
                }
                Input::Files(source) => {
                    let files = files.ok_or_else(|| Error::invalid("it has no context"))?;
                    for member in files.matches(source, &copier.editor.job).await? {
                        let item = match archives.get(&member.entry.ino) {
                            Some((tree, plain)) => Item::Archive(tree, plain.entry.ino),
                            None => Item::Member(files, member),
                        };
                        copier.add(item).await?;
                    }
                }
            }
        }
        copier.publish(step).await
    }

    pub async fn start<'a>(
        &'a self,
        builder: &Builder<'a>,
        parent: &BaseFiles,
    ) -> Result<Copier<'a>> {
        let owner = match &self.chown {
            Some(who) => Some(owner_in(&parent.tree, who).await?),
            None => None,
        };
        let asked =
            Overrides { owner, chmod: self.chmod.as_deref().map(Chmod::parse).transpose()? };
        let destination = match &self.e2b_user {
            Some(user) if !self.destination.starts_with('/') => {
                format!("{}/{}", home_in(&parent.tree, user).await?, self.destination)
            }
            _ => self.destination.clone(),
        };
        let on_the_way =
            Overrides { owner, chmod: asked.chmod.clone().filter(|_| self.e2b_user.is_none()) };
        let editor = Editor::open(builder.bases, Some(parent)).await?;
        Ok(Copier {
            copying: self,
            editor,
            destination,
            asked,
            on_the_way,
            is_destination_a_file: false,
            unread: Unread::default(),
        })
    }
}

pub struct Copier<'a> {
    copying: &'a Copying,
    editor: Editor<'a>,
    destination: String,
    asked: Overrides,
    /// For the directories that no source has.
    on_the_way: Overrides,
    /// Whether a source has taken the destination's own name.
    is_destination_a_file: bool,
    unread: Unread,
}

/// The extents that have yet to be stored again. Small files share their reads this way.
#[derive(Default)]
struct Unread {
    extents: Vec<((Ino, u64), Extent)>,
    bytes: u64,
    has_buffers: bool,
}

impl Copier<'_> {
    pub async fn add(&mut self, item: Item<'_>) -> Result<()> {
        if self.is_destination_a_file {
            return Err(Error::invalid("with several sources, the destination must end with /"));
        }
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
            Item::Member(files, top) => {
                let owner = asked.owner.or(files.filter.map(|_| ROOT));
                self.add_tree(files, top, &Overrides { owner, ..asked }).await
            }
            Item::Archive(tree, ino) => {
                let overrides = Overrides { chmod: None, ..asked };
                let path = self.destination.as_bytes();
                let top = self.editor.make_directories(path, &overrides).await?;
                self.reserve_buffers().await?;
                unpack(&mut self.editor, (tree, ino), top, &overrides).await
            }
        }
    }

    pub async fn publish(mut self, step: &StepName) -> Result<BaseFiles> {
        self.store_unread().await?;
        self.editor.publish(step).await
    }

    /// The directory and the name that a source which is no directory gets.
    async fn place_for_file(&mut self, own_name: Bytes) -> Result<(Ino, Bytes)> {
        let mut way = Way::to(&self.editor.tree, self.destination.as_bytes()).await?;
        let is_directory = way.end().is_some_and(|it| it.kind == Kind::Directory);
        let name = match way.names.pop_if(|_| !is_directory && !self.copying.is_into_directory) {
            Some((name, _)) => {
                self.is_destination_a_file = true;
                name
            }
            None => own_name,
        };
        Ok((self.editor.make_directories(&way.path(), &self.on_the_way).await?, name))
    }

    async fn add_tree(
        &mut self,
        files: Files<'_>,
        top: Member,
        overrides: &Overrides,
    ) -> Result<()> {
        let (mut dirs, mut copies, mut dates) = (Vec::new(), HashMap::new(), Vec::new());
        for Member { name, entry, depth, .. } in files.walk(top, &self.editor.job).await? {
            dirs.truncate(depth);
            let (dir, name) = match dirs.last() {
                Some(dir) => (*dir, name),
                // Of a directory that is itself a source, only the contents are copied.
                None if entry.kind == Kind::Directory => {
                    let path = self.destination.as_bytes();
                    dirs.push(self.editor.make_directories(path, &self.on_the_way).await?);
                    continue;
                }
                None => self.place_for_file(name).await?,
            };
            let inode = overrides.apply(files.tree.named_inode(entry.ino).await?);
            let ino = if entry.kind == Kind::Directory {
                let ino = self.add_directory(dir, name, inode).await?;
                dates.push((ino, inode.mtime));
                dirs.push(ino);
                ino
            } else if let Some(&ino) = copies.get(&entry.ino)
// Through a symlink, a later file may have taken the copy's only name.
&& self.editor.tree.inode(ino).await?.is_some()
            {
                self.editor.link(dir, name, Entry { ino, ..entry }).await?;
                continue;
            } else {
                let ino = self.editor.create(dir, name, inode).await?;
                copies.extend((inode.nlink > 1).then_some((entry.ino, ino)));
                self.add_contents(files, entry, inode.size, ino).await?;
                ino
            };
            self.editor.set_xattrs(ino, files.tree.xattrs(entry.ino).await?).await?;
        }
        self.editor.restore_dates(dates).await
    }

    async fn add_directory(&mut self, dir: Ino, name: Bytes, model: Inode) -> Result<Ino> {
        let Inode { mode, uid, gid, mtime, .. } = model;
        match self.editor.tree.lookup(dir, &name).await? {
            None => self.editor.create(dir, name, model).await,
            Some(Entry { kind: Kind::Directory, ino }) => self
                .editor
                .change(ino, |old| Inode { mode, uid, gid, mtime, ..old })
                .await
                .map(|()| ino),
            // A symlink, such as `/bin` in many images, leads to the directory that gets the files.
            Some(_) => {
                let path = self.editor.tree.path_of(&Link { parent: dir, name }).await?;
                self.editor.make_directories(&path, &self.on_the_way).await
            }
        }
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
                let Some(chunk) = extent.chunk() else {
                    self.editor.set_extent(ino, offset, &extent).await?;
                    continue;
                };
                self.unread.extents.push(((ino, offset), extent));
                self.unread.bytes += u64::from(chunk.len);
                if self.unread.bytes >= BATCH_BYTES {
                    self.reserve_buffers().await?;
                    self.store_unread().await?;
                }
            }
        }
        Ok(())
    }

    async fn reserve_buffers(&mut self) -> Result<()> {
        match std::mem::replace(&mut self.unread.has_buffers, true) {
            true => Ok(()),
            false => self.editor.job.charge(BUFFER_BYTES).await,
        }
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
