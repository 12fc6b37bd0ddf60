//! Listing sessions and their history.

use forklog_core::{Position, SessionId};
use forklog_protocol::api::*;

use crate::rig::Rig;

async fn list(rig: &Rig, labels: &Labels, limit: u32) -> Vec<SessionId> {
    let (mut all, mut after) = (Vec::new(), None);
    loop {
        let page = rig.ok(ListSessions { labels: labels.clone(), after, limit: Some(limit) }).await;
        assert!(page.sessions.len() <= limit as usize);
        all.extend(page.sessions.iter().map(|info| info.session));
        after = page.next;
        if after.is_none() {
            return all;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn pages_of_any_size_list_each_match_once() {
    let rig = Rig::start().await;
    let base = rig.import(None, &[]).await;
    let labels = |pairs: &[(&str, usize)]| {
        Labels::from_iter(pairs.iter().map(|(name, value)| (name.to_string(), value.to_string())))
    };
    let (mut all, mut matching) = (Vec::new(), Vec::new());
    for number in 0..12 {
        let parent = rig.create(base).await;
        let fork =
            Fork { labels: labels(&[("a", number % 2), ("b", number % 3)]), ..rig.fork(parent, 3) };
        let children = rig.ok(fork).await.children;
        rig.delete(&children[..1]).await;
        all.extend([parent, children[1], children[2]]);
        matching.extend(children[1..].iter().filter(|_| number % 6 == 0));
    }
    all.sort();
    matching.sort();
    assert_ne!(all[0].shard(), all[all.len() - 1].shard());
    for limit in [1, 2, 7, 1000] {
        assert_eq!(list(&rig, &Labels::new(), limit).await, all);
        assert_eq!(list(&rig, &labels(&[("a", 0), ("b", 0)]), limit).await, matching);
    }
}

#[tokio::test(start_paused = true)]
async fn a_rare_label_beside_a_common_one_takes_one_page() {
    let rig = Rig::start().await;
    let parent = rig.session().await;
    for (common, rare) in [("a", "z"), ("z", "a")] {
        let labels = |names: &[&str]| {
            Labels::from_iter(names.iter().map(|name| (name.to_string(), common.to_string())))
        };
        rig.ok(Fork { labels: labels(&[common]), ..rig.fork(parent, 50) }).await;
        let labels = labels(&[common, rare]);
        let both = rig.ok(Fork { labels: labels.clone(), ..rig.fork(parent, 2) }).await.children;
        let page = rig.ok(ListSessions { labels, after: None, limit: Some(10) }).await;
        assert_eq!(Vec::from_iter(page.sessions.iter().map(|it| it.session)), both);
        assert_eq!(page.next, None);
    }
}

#[tokio::test(start_paused = true)]
async fn the_log_and_the_graph_show_forks_and_merges() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.write(session, &[("one", 10)]).await;
    let child = rig.child(session).await;
    rig.write(child, &[("two", 10)]).await;
    rig.ok(rig.merge(child, session)).await;
    let at = |session, position| Point { session, position: Position(position) };

    let newest = rig.ok(Log { session, from: None, limit: Some(2) }).await;
    let oldest = rig.ok(Log { session, from: newest.next, limit: Some(2) }).await;
    let records = newest.records.iter().chain(&oldest.records);
    assert_eq!(
        Vec::from_iter(records.map(|record| (record.position.0, record.kind, record.from))),
        [
            (2, RecordKind::Merge, Some(at(child, 2))),
            (1, RecordKind::Sync, None),
            (0, RecordKind::Create, None)
        ]
    );
    assert_eq!(oldest.next, None);
    assert_eq!(
        rig.ok(Graph { session: child, after: None, limit: None }).await.edges,
        [
            Edge { from: at(child, 2), to: at(session, 2), kind: RecordKind::Merge },
            Edge { from: at(session, 1), to: at(child, 1), kind: RecordKind::Fork },
        ]
    );
}
