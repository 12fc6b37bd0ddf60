//! The limits of a session's containers.
//!
//! A family's row records the cluster's defaults, so that all its sessions get the same whenever and
//! wherever they are resumed. A session has a row of its own only for what was asked for, of it or
//! of an ancestor, so most forks write nothing here.

use forklog_core::{FamilyId, Result, SessionId};
use forklog_log::Txn;
use forklog_protocol::api::Limits;
use serde::{Deserialize, Serialize};

use crate::stored::AddedLimits;
use crate::{Reader, Writer, families};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Asked {
    #[serde(with = "crate::stored")]
    limits: Limits,
    #[serde(with = "crate::stored::added")]
    added: AddedLimits,
}

/// A session's limits, and where they come from.
#[derive(Clone, Debug, Default)]
pub struct Recorded {
    pub asked: Limits,
    /// They are incomplete until the cluster has had a host with a runtime.
    pub defaults: Limits,
}

impl Recorded {
    /// An open session is always on FUSE, whatever its sealed ancestors chose.
    pub fn in_force(&self) -> Limits {
        let all = self.asked.clone().or(&self.defaults);
        Limits { file_system: all.file_system.filter(|_| all.is_sealed()), ..all }
    }

    /// The limits that only a container can keep. A session with none may also simply be mounted.
    /// The cluster's defaults are not among them, unless they seal the session.
    pub fn binding(&self) -> Limits {
        let Limits { sealed, file_system, .. } = self.in_force();
        Limits { sealed: sealed.filter(|it| *it), file_system, ..self.asked.clone() }
    }
}

pub async fn of(from: &impl Reader, session: SessionId) -> Result<Recorded> {
    let Some(defaults) = families::get(from, session.family).await?.defaults else {
        return Ok(Recorded::default());
    };
    let asked = from.row::<Asked>(session).await?;
    let asked = asked.map(|row| row.added.add_to(row.limits)).unwrap_or_default();
    Ok(Recorded { asked, defaults })
}

/// Gives new sessions of one family the limits that were asked for.
pub async fn ask(txn: &mut Txn, sessions: &[SessionId], asked: Limits) -> Result<()> {
    if asked.is_empty() {
        return Ok(());
    }
    // This keeps a server that knows no limits away from the family.
    add_defaults(txn, sessions[0].family, &Limits::default()).await?;
    let row = Asked { added: AddedLimits::of(&asked), limits: asked };
    for session in sessions {
        txn.set(*session, &row);
    }
    Ok(())
}

/// Records those of `defaults` that the family lacks, and gives all that it then has.
pub async fn add_defaults(txn: &mut Txn, id: FamilyId, defaults: &Limits) -> Result<Limits> {
    let mut family = families::lock(txn, id).await?;
    let all = family.defaults.clone().unwrap_or_default().or(defaults);
    if family.defaults.replace(all.clone()) != family.defaults {
        txn.set(id, &family);
    }
    Ok(all)
}
