//! Records the cluster's default limits with a family, so that a later change of the servers' flags
//! or of the hosts cannot make siblings differ.

use forklog_core::{Error, FamilyId, Result, SessionId, Snapshot};
use forklog_ledger::{families, limits};
use forklog_log::Txn;
use forklog_protocol::api::{FileSystem, Limits};
use forklog_tree::{Tree, oci_architecture};

use crate::ShardLeader;
use crate::soft_state::Demand;

/// Checks what a caller asks for. An architecture may have the name that `uname` gives it.
pub(crate) fn as_stored(asked: &Limits) -> Result<Limits> {
    asked.check()?;
    let architecture = asked.architecture.as_deref().map(|name| oci_architecture(name).to_owned());
    Ok(Limits { architecture, ..asked.clone() })
}

/// Why an overlay would serve containers of this `base` wrongly, if it would.
async fn unfit_for_overlay(base: &Tree, limits: &Limits) -> Result<Option<&'static str>> {
    const OF_32_BITS: [&str; 4] = ["386", "arm", "mips", "mipsle"];
    Ok(if !base.is_image().await? {
        Some("its base is not an image")
    } else if base.architecture().await?.is_some_and(|it| OF_32_BITS.contains(&&*it)) {
        Some("its image is for 32 bits, in which an overlay's inode numbers do not fit")
    } else if limits.runtime.as_deref() == Some("runsc") {
        Some("it runs under gVisor")
    } else {
        None
    })
}

impl ShardLeader {
    /// Records the cluster's default file system with a new session's family, unless that would be refused.
    pub(super) async fn choose_file_system(&self, txn: &mut Txn, session: SessionId) -> Result<()> {
        let file_system = self.node.default_limits.file_system;
        if file_system == Some(FileSystem::Overlay) {
            let limits = limits::of(txn, session).await?.in_force();
            let base = self.base_of(txn, session.family).await?;
            if unfit_for_overlay(&base, &limits).await?.is_none() {
                let chosen = Limits { file_system, ..Limits::default() };
                limits::add_defaults(txn, session.family, &chosen).await?;
            }
        }
        Ok(())
    }

    /// Refuses a new session that could not have the overlay that it is given by these `changes`, or
    /// inherits.
    pub(super) async fn check_file_system(
        &self,
        txn: &Txn,
        session: SessionId,
        changes: &Limits,
    ) -> Result<()> {
        // Most forks change nothing, and their parent has passed this check.
        if changes.is_empty() {
            return Ok(());
        }
        let limits = limits::of(txn, session).await?.in_force();
        if changes.file_system == Some(FileSystem::Overlay) && !limits.is_sealed() {
            return Err(Error::invalid("only a sealed session can be on an overlay")
                .with_hint("add --sealed"));
        }
        if limits.is_on_overlay()
            && let Some(why) =
                unfit_for_overlay(&self.base_of(txn, session.family).await?, &limits).await?
        {
            return Err(Error::invalid(format!("the session cannot be on an overlay: {why}"))
                .with_hint("give it --file-system fuse"));
        }
        Ok(())
    }

    /// Seals a new family of an image, if that is the cluster's default. Only a `create` may do so,
    /// since the users of a session that exists may rely on its path and its `fsync`.
    pub(super) async fn seal_by_default(&self, txn: &mut Txn, family: FamilyId) -> Result<()> {
        if self.node.default_limits.is_sealed()
            && self.base_of(txn, family).await?.is_image().await?
        {
            let sealed = Limits { sealed: Some(true), ..Limits::default() };
            limits::add_defaults(txn, family, &sealed).await?;
        }
        Ok(())
    }

    async fn base_of(&self, txn: &Txn, family: FamilyId) -> Result<Tree> {
        let base = Snapshot::of_root(families::get(txn, family).await?.base_root);
        Ok(Tree::open(self.node.chunks.clone(), &base))
    }

    /// Gives what the session needs of a host. A `create` usually records the defaults. A resume does
    /// if the family is older than limits, or than the cluster's first host with a runtime.
    pub(crate) async fn settle_limits(&self, txn: &mut Txn, session: SessionId) -> Result<Demand> {
        let (mut recorded, node) = (limits::of(txn, session).await?, &self.node);
        if !recorded.defaults.is_complete() {
            let mut defaults =
                Limits { sealed: None, file_system: None, ..node.default_limits.clone() };
            if node.hosts.has_runtimes() {
                let architecture = self.base_of(txn, session.family).await?.architecture().await?;
                let known = recorded.in_force().or(&defaults);
                let usual = node.hosts.usual_limits(&known, architecture.as_deref());
                defaults =
                    defaults.or(&usual.unwrap_or(Limits { architecture, ..Limits::default() }));
            }
            if !defaults.is_empty() {
                recorded.defaults = limits::add_defaults(txn, session.family, &defaults).await?;
            }
        }
        Ok(recorded.into())
    }
}
