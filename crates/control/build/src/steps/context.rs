//! The files that the caller has sent with a build.

use forklog_core::{BaseId, Error, Result};
use forklog_server::BaseDraft;
use forklog_tree::Tree;

use super::paths::read_text;
use super::sources::Files;
use crate::builder::Builder;
use crate::patterns::{ContextFilter, ignore_rules};

pub struct Context {
    tree: Tree,
    filter: ContextFilter,
    /// It is never published, and keeps the files even if their base is deleted.
    _hold: BaseDraft,
}

impl Context {
    /// `id` is what the call's `context` stood for when the build began.
    pub async fn open(builder: &Builder<'_>, id: Option<BaseId>) -> Result<Self> {
        let name = builder.call.context.as_ref();
        let name =
            name.ok_or_else(|| Error::invalid("it reads the context, and none was given"))?;
        let missing = || Error::not_found(format!("there is no base {name:?} to be the context"));
        let id = id.ok_or_else(missing)?;
        let tree = builder.bases.open(&id.to_string()).await?.ok_or_else(missing)?.tree;
        let _hold = builder.bases.begin(vec![id]).await?;
        let rules = match &builder.call.dockerignore {
            Some(text) => ignore_rules(text)?,
            None => ignore_rules(&read_text(&tree, ".dockerignore").await?)?,
        };
        Ok(Self { tree, filter: ContextFilter::new(&rules)?, _hold })
    }

    pub(super) fn files(&self) -> Files<'_> {
        Files { tree: &self.tree, filter: Some(&self.filter), keeps_links: false }
    }
}
