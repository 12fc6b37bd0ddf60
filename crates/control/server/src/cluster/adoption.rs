//! Takes an operator's word that a cluster is to be served at a new address.
//!
//! A copy harms nobody as long as it is whole. With two buckets, though, a copy of one can be paired
//! with the original of the other, and a server on that pair would destroy the original cluster.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::retry::retry;
use forklog_core::{Condition, Env, Error, ErrorCode, ErrorKind, Result, Store};
use forklog_protocol::Net;
use forklog_protocol::same_store::{FindProofs, FoundProofs};
use forklog_protocol::version::is_mismatch;
use futures::future::{join_all, try_join};

use super::addresses::{self, Buckets, StoreAddress};
use super::log_bucket::LogBucket;
use super::opening::{no_cluster, stored_roster};
use super::roster::{Member, Roster};
use super::{START_TIMEOUT, STORE_TIMEOUT};
use crate::Node;

const WHOLE_COPY: &str = "give a copy both a --store and a --log-store of its own";

pub struct Adoption {
    pub address: StoreAddress,
    /// Reaches the roster's members, if the operator has credentials for that.
    pub net: Option<Net>,
    /// The operator says that no server will use the earlier addresses again.
    pub is_original_retired: bool,
}

/// Makes the adoption's address the only one at which a server may open these buckets.
pub async fn adopt(
    main: Arc<dyn Store>,
    log: Option<&LogBucket>,
    adoption: &Adoption,
    env: &Env,
) -> Result<()> {
    let store = log.map_or(main.clone(), |log| log.beside(main));
    let roster = retry(START_TIMEOUT, || stored_roster(&*store, log)).await?;
    let roster = roster.ok_or_else(no_cluster)?;
    if let Some(log) = log {
        log.require_owner().await?;
        log.require_mark(&*store).await?;
        let is_in_use = adoption.ask_members(&*store, &roster, env).await?;
        if !is_in_use && !adoption.is_original_retired {
            require_no_other_partner(&*store, log, &adoption.address).await?;
        }
    }
    Buckets { address: &adoption.address, main: &*store, log }.replace_addresses().await
}

impl Adoption {
    /// Says whether a running member uses both buckets, and fails if one uses just one of them.
    async fn ask_members(&self, store: &dyn Store, roster: &Roster, env: &Env) -> Result<bool> {
        if roster.members.is_empty() {
            return Ok(false);
        }
        let call = FindProofs { nonce: env.random() };
        let keys = proof_keys(&call);
        for key in &keys {
            retry(START_TIMEOUT, || store.put(key, Bytes::new(), Condition::Always)).await?;
        }
        let answers = join_all(roster.members.values().map(|it| self.ask(it, &call))).await;
        let _ = retry(STORE_TIMEOUT, || store.delete(&keys)).await;

        let mut is_in_use = false;
        for (name, answer) in roster.members.keys().zip(answers) {
            match answer {
                Ok(Some(FoundProofs { in_main, in_log })) if in_main != in_log => {
                    let (same, other) = flags(in_main);
                    let message = format!("server {name} runs on this {same} and another {other}");
                    return Err(Error::invalid(message).with_hint(WHOLE_COPY));
                }
                Ok(found) => is_in_use |= found.is_some_and(|found| found.in_main),
                Err(cause) if cause.is_retryable() || self.is_original_retired => {}
                Err(cause) => {
                    let message = format!("cannot ask server {name} about its buckets: {cause}");
                    return Err(Error::invalid(message).with_hint(
                        "give a server's --credentials, or an admin token; or, if the original \
                         will never run again, add --original-is-retired",
                    ));
                }
            }
        }
        Ok(is_in_use)
    }

    /// `None` if nothing that could answer runs at the member's address.
    async fn ask(&self, member: &Member, call: &FindProofs) -> Result<Option<FoundProofs>> {
        let net = self.net.as_ref().ok_or_else(|| Error::denied("there is no token to show"))?;
        let attempt = || async {
            match net.call(&member.address, call).await {
                Err(cause) if cause.is(ErrorCode::NotListening) || is_mismatch(&cause) => Ok(None),
                answer => answer.map(Some),
            }
        };
        retry(STORE_TIMEOUT, attempt).await
    }
}

pub(super) async fn find_proofs(node: Arc<Node>, call: FindProofs) -> Result<FoundProofs> {
    let ([main, log], store) = (proof_keys(&call), &node.store);
    let (main, log) = try_join(store.get_confirmed(&main), store.get_confirmed(&log)).await?;
    Ok(FoundProofs { in_main: main.is_some(), in_log: log.is_some() })
}

fn proof_keys(FindProofs { nonce }: &FindProofs) -> [String; 2] {
    ["cluster/proofs", "log/probes"].map(|prefix| format!("{prefix}/{nonce:016x}"))
}

/// A bucket that lies where its own record says is an original, and belongs with the partner that is
/// recorded there. Its servers may only be stopped, or out of reach.
async fn require_no_other_partner(
    main: &dyn Store,
    log: &LogBucket,
    own: &StoreAddress,
) -> Result<()> {
    let read = async |store: &dyn Store| match addresses::read(store).await {
        Err(damage) if damage.kind == ErrorKind::Corrupt => Ok(Vec::new()),
        found => found.map(|(known, _)| known),
    };
    let (mut own, mut of_main, mut of_log) =
        (own.clone(), read(main).await?, read(&*log.store).await?);
    if of_main.is_empty() && of_log.is_empty() {
        (own, of_log) = log.earlier_routes().await?;
        of_main.clone_from(&of_log);
    }
    let is_main_taken = !of_main.contains(&own) && of_main.iter().any(|it| it.main == own.main);
    let is_log_taken = !of_log.contains(&own) && of_log.iter().any(|it| it.log == own.log);
    if !is_main_taken && !is_log_taken {
        return Ok(());
    }
    let (same, other) = flags(is_main_taken);
    let message = format!("this {same} belongs with another {other}, so one of them may be a copy");
    Err(Error::invalid(message).with_hint(format!(
        "{WHOLE_COPY}; or, if only one bucket has moved and no server will use its old address \
         again, add --original-is-retired to `forklog init --adopt`"
    )))
}

/// The flag of the bucket that the original uses, and then the other's.
fn flags(is_main_shared: bool) -> (&'static str, &'static str) {
    if is_main_shared { ("--store", "--log-store") } else { ("--log-store", "--store") }
}
