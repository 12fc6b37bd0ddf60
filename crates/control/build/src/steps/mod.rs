//! What each instruction does to a base.

mod add;
mod context;
mod copy;
mod digest;
mod editor;
mod ownership;
mod paths;
mod run;
mod scope;
mod sessions;
mod sources;
mod unpack;

use forklog_core::{ErrorKind, Result};
use forklog_disk::RefreshedFile;
use forklog_protocol::api::BuildEventKind;
use forklog_server::{BaseFiles, StepName};
use forklog_tree::ImageSettings;
use serde::Serialize;

pub use self::context::Context;
use self::copy::{Copying, Input};
use self::editor::Editor;
pub use self::ownership::Chmod;
use self::ownership::{Overrides, owner_in};
use self::run::Run;
pub use self::scope::{Scope, first_variables};
pub use self::sessions::{Session, Sessions};
use crate::Digest;
use crate::builder::Builder;

/// An instruction with its variables filled in. All of it goes into the step's key.
#[derive(Serialize)]
pub enum Action {
    Set {
        settings: Box<ImageSettings>,
        makes_working_dir: bool,
    },
    Run(Run),
    Copy(Box<Copying>),
    /// Mends the image of a `FROM`, in which files share inode numbers.
    Renumber,
    /// Follows the last instruction of a build that has asked for it.
    RefreshGitIndexes,
}

impl Action {
    pub fn set(settings: &ImageSettings, makes_working_dir: bool) -> Self {
        Self::Set { settings: Box::new(settings.clone()), makes_working_dir }
    }

    /// Whether its result can depend on what a container reaches.
    pub fn may_use_network(&self) -> bool {
        match self {
            Self::Copy(copying) => copying.inputs.iter().any(|it| matches!(it, Input::Url(_))),
            other => matches!(other, Self::Run(_)),
        }
    }

    /// Stands for the files that it copies.
    pub async fn digest_of_files(
        &self,
        builder: &Builder<'_>,
        context: Option<&Context>,
    ) -> Result<Option<Digest>> {
        let Self::Copy(copying) = self else { return Ok(None) };
        let Some(files) = copying.files(context) else { return Ok(None) };
        digest::of_sources(builder, files, &copying.sources()).await.map(Some)
    }

    /// Only `FROM scratch` has no parent.
    pub async fn perform(
        &self,
        builder: &Builder<'_>,
        parent: Option<&BaseFiles>,
        context: Option<&Context>,
        name: &StepName,
    ) -> Result<BaseFiles> {
        match (self, parent) {
            (Self::Set { settings, makes_working_dir }, _) => {
                let mut editor = Editor::open(builder.bases, parent).await?;
                editor.tree.set_image_settings(settings)?;
                if *makes_working_dir {
                    let owner = match &*settings.config.user {
                        "" => None,
                        user => Some(owner_in(&editor.tree, user).await?),
                    };
                    let path = settings.config.working_dir.as_bytes();
                    editor.make_directories(path, &Overrides { owner, chmod: None }).await?;
                }
                editor.publish(name).await
            }
            (Self::Renumber, Some(_)) => {
                let mut editor = Editor::open(builder.bases, parent).await?;
                editor.renumber().await?;
                editor.publish(name).await
            }
            (Self::RefreshGitIndexes, Some(_)) => {
                let mut editor = Editor::open(builder.bases, parent).await?;
                let files = match forklog_disk::refresh_git_indexes(&editor.tree, &editor.job).await
                {
                    // A stale index is only slow, so a repository that is past a limit fails no build.
                    Err(error) if error.kind == ErrorKind::Invalid => {
                        let note = format!("git's index stays as it is, since {error}");
                        builder.tell(BuildEventKind::Note, note);
                        Vec::new()
                    }
                    files => files?,
                };
                for RefreshedFile { dir, name, inode, bytes } in files {
                    editor.rewrite(dir, name, inode, bytes).await?;
                }
                editor.publish(name).await
            }
            (Self::Run(run), Some(parent)) => run.perform(builder, parent, name).await,
            (Self::Copy(copying), Some(parent)) => {
                copying.perform(builder, parent, context, name).await
            }
            (_, None) => unreachable!("a stage begins with its FROM"),
        }
    }
}
