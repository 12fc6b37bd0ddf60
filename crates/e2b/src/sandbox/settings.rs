//! A sandbox's variables and the like, which are often secrets, and so are kept encrypted in one variable.
//!
//! Whoever may read a session sees that text. So it is bound to its namespace, or a copy in another would have
//! a front decrypt it there. Fronts before 0.9 bound it to nothing. Their texts are good only in sessions that
//! are older than the base [`BOUND_SINCE`], which the first later front makes, since a session's variables
//! never change.

use std::collections::BTreeMap;

use forklog_core::Namespace;
use forklog_protocol::api::{Labels, SessionInfo, Startup};
use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};

use crate::front::Front;
use crate::refusal::{Refusal, Result};
use crate::templates::{show_base, store_text};

/// The variable that holds them.
pub const SETTINGS: &str = "FORKLOG_E2B";
const BOUND_SINCE: &str = "e2b/bound-since";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub env: BTreeMap<String, String>,
    pub user: String,
    /// Without one, each command starts in its user's home.
    pub workdir: Option<String>,
    /// A script that succeeds once the template's service is ready.
    pub ready: Option<String>,
    /// The user and the directory for that script, if they are not those above.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ready_as: Option<(String, Option<String>)>,
    /// The part of the metadata that its labels do not have.
    pub metadata: Labels,
}

fn purpose(namespace: Namespace) -> String {
    format!("{SETTINGS} {}", namespace.0)
}

impl Front {
    /// What gives a new session these settings. It is the same for each repeat of the call with this `key`.
    pub fn startup_with(&self, settings: &Settings, namespace: Namespace, key: &str) -> Startup {
        let text = self.secret.encrypt(&purpose(namespace), key, settings);
        Startup { env: [(SETTINGS.into(), text)].into(), ..Startup::default() }
    }

    /// The session must come from `show`, and not from a listing.
    pub async fn settings_of(&self, session: &SessionInfo) -> Result<Settings> {
        let text = session.startup.as_ref().and_then(|it| it.env.get(SETTINGS));
        let decrypt = |purpose: &str| self.secret.decrypt(purpose, text?);
        if let Some(settings) = decrypt(&purpose(session.session.family.namespace())) {
            return Ok(settings);
        }
        match decrypt(SETTINGS) {
            Some(unbound) if session.created <= self.bound_since().await? => Ok(unbound),
            Some(_) => Err(Refusal::internal(format!(
                "{} has the settings of a front before 0.9, but is younger than the base {BOUND_SINCE}. If such \
                a front was left running, stop it, and then run `forklog delete {BOUND_SINCE}`",
                session.session
            ))),
            None => Err(Refusal::internal(format!(
                "{} was not made by a front with this --secret-file",
                session.session
            ))),
        }
    }

    /// When the cluster's fronts began to bind settings, in seconds by the clock that dates its sessions.
    pub fn bound_since(&self) -> BoxFuture<'_, Result<i64>> {
        // An import's state is too deep to be a part of every request's.
        Box::pin(async move {
            loop {
                match show_base(&self.client, BOUND_SINCE).await? {
                    Some(base) => return Ok(base.created),
                    None => {
                        store_text(&self.client, BOUND_SINCE, "keep", "E2B's fronts need this.")
                            .await?
                    }
                }
            }
        })
    }
}
