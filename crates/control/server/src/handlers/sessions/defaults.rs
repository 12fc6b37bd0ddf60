//! Records the cluster's default limits with a family, so that a later change of the servers' flags
//! or of the hosts cannot make siblings differ.

use forklog_core::{FamilyId, Result, SessionId, Snapshot};
use forklog_ledger::{families, limits};
use forklog_log::Txn;
use forklog_protocol::api::Limits;
use forklog_tree::{Tree, oci_architecture};

use crate::ShardLeader;
use crate::soft_state::Demand;

/// Checks what a caller asks for. An architecture may have the name that `uname` gives it.
pub(crate) fn as_stored(asked: &Limits) -> Result<Limits> {
    asked.check()?;
    let architecture = asked.architecture.as_deref().map(|name| oci_architecture(name).to_owned());
    Ok(Limits { architecture, ..asked.clone() })
}

impl ShardLeader {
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
            let mut defaults = Limits { sealed: None, ..node.default_limits.clone() };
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
