//! Calls that apply only if their session is as their caller last saw it.

use forklog_core::{Epoch, ErrorCode, SessionId};
use forklog_protocol::api::*;

use crate::rig::Rig;

fn state_is(state: Option<&str>, epoch: u64) -> Option<Condition> {
    let labels = [("state".into(), state.map(String::from))].into();
    Some(Condition { labels, epoch: Some(Epoch(epoch)) })
}

fn set_state(rig: &Rig, session: SessionId, state: &str, only_if: Option<Condition>) -> Label {
    let labels = [("state".into(), state.into())].into();
    Label { session, labels, remove: Vec::new(), key: rig.key(), only_if }
}

#[tokio::test(start_paused = true)]
async fn a_label_and_a_resume_need_both_the_labels_and_the_epoch() {
    let rig = Rig::start().await;
    let session = rig.session().await;
    let first = set_state(&rig, session, "idle", state_is(None, 0));
    rig.ok(first.clone()).await;
    for only_if in [state_is(None, 0), state_is(Some("busy"), 0), state_is(Some("idle"), 1)] {
        let labelled = rig.call(set_state(&rig, session, "wrong", only_if.clone())).await;
        assert!(labelled.unwrap_err().is(ErrorCode::ConditionFailed));
        let resumed = rig.call(Resume { only_if, ..rig.resume(session, None) }).await;
        assert!(resumed.unwrap_err().is(ErrorCode::ConditionFailed));
    }
    let shown = rig.ok(Show { session }).await;
    assert_eq!((&*shown.labels["state"], shown.epoch), ("idle", Epoch(0)));

    // Each has made its own condition false, and its repeat still gets the first answer.
    let resume = Resume { only_if: state_is(Some("idle"), 0), ..rig.resume(session, None) };
    assert_eq!(rig.ok(resume.clone()).await, rig.ok(resume).await);
    rig.ok(first).await;
}
