//! A server that meets what a later release has written sends its callers elsewhere.

use std::sync::Arc;

use bytes::Bytes;
use forklog_core::memory::MemoryStore;
use forklog_core::{Change, Condition, Env, Error, ErrorKind, Result, Store};
use forklog_log::envelope::Envelope;
use forklog_protocol::api::*;
use forklog_protocol::version::{NO_SUCH_CALL, UPGRADE_STEPS, explain_refusal};
use forklog_protocol::{Address, Call, Caller, FamilyToken, Incoming, Net, Transport};
use forklog_server::{Config, Server};
use forklog_tree::PackWriter;

use crate::rig::Rig;

#[tokio::test(start_paused = true)]
async fn a_newer_tree_is_unavailable() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    let writer = PackWriter::new(rig.chunks(), rig.host("a", |it| it.grants[&mount.lease].upload));
    let root = writer.put(vec![vec![99, 0].into()]).await.unwrap()[0];
    writer.flush().await.unwrap();
    mount.append(Change::Root(root)).await;
    mount.pause().await;

    let (at, path) = (session.to_string().parse().unwrap(), FilePath::default());
    let refusal = rig.call(ListFiles { at, path, after: None, limit: None }).await.unwrap_err();
    assert!(refusal.is_too_old(), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_newer_roster_is_unavailable_to_callers_and_stops_a_start_at_once() {
    let rig = Rig::start().await;
    let roster = Envelope { noun: "cluster", magic: *b"FLcl", version: 99 }.seal(&());
    rig.store.put("cluster/roster", roster, Condition::Always).await.unwrap();
    let refusal = rig.call(ListSessions::default()).await.unwrap_err();
    assert!(refusal.is_too_old(), "{refusal:?}");

    let (config, env) =
        (Config::new("late".into(), Address("late".into())), rig.node().env.clone());
    let started = Server::start(config, env, rig.store.clone(), Net(rig.wires.clone())).await;
    assert_eq!(started.err().map(|error| error.kind), Some(ErrorKind::Invalid));
}

#[tokio::test(start_paused = true)]
async fn a_new_store_shuts_older_releases_out() {
    let rig = Rig::start().await;
    assert_eq!(rig.store.get("cluster/roster").await.unwrap().unwrap().bytes[4], 7);
}

struct EarlierServer {
    is_running: bool,
}

#[async_trait::async_trait]
impl Transport for EarlierServer {
    async fn send(&self, to: &Address, name: &str, _: Bytes) -> Result<Bytes> {
        Err(match self.is_running {
            true => explain_refusal(to, name, Error::invalid(NO_SUCH_CALL)),
            false => Error::refused("connection refused"),
        })
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_takes_no_store_from_a_running_one_of_an_earlier_release() {
    // It has one shard, which server `a` leads from the address `u`.
    let body = *b"\x00\x01\x01\x01a\x01u\x07\x01\x01\x01a\x00\x00\x00";
    let roster = Envelope { noun: "cluster", magic: *b"FLcl", version: 3 }.seal(&body);
    let store = Arc::new(MemoryStore::default());
    store.put("cluster/roster", roster.clone(), Condition::Absent).await.unwrap();
    let start = |is_running| {
        let config = Config::new("new".into(), Address("new".into()));
        Server::start(
            config,
            Env::real(),
            store.clone(),
            Net(Arc::new(EarlierServer { is_running })),
        )
    };
    let refusal = start(true).await.err().unwrap();
    assert_eq!(refusal.hint.as_deref(), Some(UPGRADE_STEPS));
    assert_eq!(store.get("cluster/roster").await.unwrap().unwrap().bytes, roster);
    start(false).await.unwrap();
}

/// It may have been signed for an earlier family of that id, which a restore gave up.
#[tokio::test(start_paused = true)]
async fn a_token_without_a_time_fits_no_family_that_has_one() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let (router, body) = (rig.router(), Show::WIRE.encode(&Show { session }));
    let now = rig.node().env.now().millis();
    for (issued_ms, refusal) in [(Some(now), None), (None, Some(ErrorKind::Denied))] {
        let caller = Caller::Family(FamilyToken { family: session.family, issued_ms });
        let answer = router.answer(Incoming { caller, name: Show::NAME, body: &body }).await;
        assert_eq!(answer.err().map(|error| error.kind), refusal);
    }
}
