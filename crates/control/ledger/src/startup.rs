//! How a session's commands start. A session that has nothing to add to its image has no row.

use std::collections::BTreeMap;

use forklog_core::{Result, SessionId};
use forklog_log::Txn;
use forklog_protocol::api::{Service, Startup};
use serde::{Deserialize, Serialize};

use crate::stored::Stored;
use crate::{Reader, Writer};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordedStartup {
    /// Its stored form leaves out `first`, which is newer.
    #[serde(with = "crate::stored")]
    startup: Startup,
    #[serde(with = "crate::stored::added")]
    first: Option<String>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredStartup {
    env: BTreeMap<String, String>,
    workdir: Option<String>,
    user: Option<String>,
    services: Vec<StoredService>,
}

#[derive(Serialize, Deserialize)]
struct StoredService {
    name: String,
    command: Vec<String>,
    workdir: Option<String>,
    tty: bool,
    stdin_open: bool,
}

impl Stored for Startup {
    type Form = StoredStartup;

    fn store(&self) -> StoredStartup {
        let Self { env, workdir, user, services, first: _ } = self.clone();
        let store = |(name, Service { command, workdir, tty, stdin_open })| StoredService {
            name,
            command,
            workdir,
            tty,
            stdin_open,
        };
        StoredStartup { env, workdir, user, services: services.into_iter().map(store).collect() }
    }

    fn load(StoredStartup { env, workdir, user, services }: StoredStartup) -> Self {
        let load = |StoredService { name, command, workdir, tty, stdin_open }| {
            (name, Service { command, workdir, tty, stdin_open })
        };
        let services = services.into_iter().map(load).collect();
        Self { env, workdir, user, services, first: None }
    }
}

pub async fn of(from: &impl Reader, session: SessionId) -> Result<Startup> {
    let whole = |RecordedStartup { startup, first }| Startup { first, ..startup };
    Ok(from.row(session).await?.map(whole).unwrap_or_default())
}

/// Records it for new sessions. It never changes afterwards.
pub fn record(txn: &mut Txn, sessions: impl IntoIterator<Item = SessionId>, startup: Startup) {
    if !startup.is_empty() {
        let row = RecordedStartup { first: startup.first.clone(), startup };
        for session in sessions {
            txn.set(session, &row);
        }
    }
}
