//! The first phase of deleting many sessions.

use forklog_core::ErrorKind::{Fenced, Held, NotFound};
use forklog_protocol::api::*;

use crate::rig::Rig;

#[tokio::test(start_paused = true)]
async fn a_prepared_delete_ends_only_a_lapsed_lease_and_deletes_nothing() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let lease = rig.mount(session).await.lease;
    let prepare = Delete { prepare: true, ..Delete::by_id(session, false) };
    assert_eq!(rig.refused(prepare.clone()).await, Held);
    rig.ok(Save { lease }).await;

    rig.host("a", |host| (host.run, host.grants) = (2, Default::default()));
    rig.wires.beat().await;
    let labels = Labels::from([("a".into(), "b".into())]);
    assert_eq!(rig.refused(Delete { labels, ..prepare.clone() }).await, NotFound);
    assert_eq!(rig.ok(prepare).await.deleted, [""; 0]);
    assert!(rig.ok(Show { session }).await.holder.is_none());
    assert_eq!(rig.refused(Save { lease }).await, Fenced);
}
