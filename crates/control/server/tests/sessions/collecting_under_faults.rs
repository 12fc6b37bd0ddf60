//! Stops the collector at each of its requests to the store in turn.

use std::cell::RefCell;

use forklog_core::{BaseId, Position, SessionId};
use forklog_protocol::api::*;

use crate::files::LARGE;
use crate::rig::Rig;
use crate::store::Trap;

/// Gives a pass everything to do: compact, splice, delete, thin and unpin.
struct Scene {
    rig: Rig,
    cousins: [SessionId; 2],
    stranger: SessionId,
    bases: RefCell<Vec<BaseId>>,
}

impl Scene {
    async fn new() -> Self {
        let rig = Rig::start().await;
        let base = rig.import(None, &[("readme", 10)]).await;
        let [root, stranger, gone] =
            [rig.create(base).await, rig.create(base).await, rig.create(base).await];
        let mut mount = rig.mount(root).await;
        mount.write_folded(&[("left", 9000), ("right", 9000), ("junk", LARGE)]).await;
        mount.remove("junk").await;
        mount.upload("never saved", 9000).await;
        mount.pause().await;
        let cousins = [rig.child(root).await, rig.child(root).await];
        for (cousin, name) in cousins.into_iter().zip(["left", "right"]) {
            rig.write(cousin, &[(name, 9000); 3]).await;
            rig.ok(Trim { session: cousin, before: Position(4) }).await;
        }
        rig.write(stranger, &[("strange", 9000)]).await;
        rig.ok(rig.merge(stranger, gone)).await;
        rig.delete(&[root, gone]).await;
        // With an empty cache, marking reads the store.
        rig.restart_server().await;
        Self { rig, cousins, stranger, bases: vec![base].into() }
    }

    /// Checks that the ancestor is intact too, and that nothing has leaked.
    async fn finish(self) {
        let rig = self.rig;
        let expected = rig.everything().await;
        rig.ok(Gc {}).await;
        assert!(rig.store.pack_bytes().await < LARGE as u64);
        assert_eq!(rig.everything().await, expected);
        let sessions = rig.ok(ListSessions::default()).await.sessions;
        let sessions = Vec::from_iter(sessions.iter().map(|info| info.session));
        if self.cousins.iter().all(|cousin| sessions.contains(cousin)) {
            assert!(rig.ok(rig.merge(self.cousins[1], self.cousins[0])).await.applied);
        }
        rig.delete(&sessions).await;
        assert_eq!(rig.ok(ListBases::default()).await.bases.len(), self.bases.borrow().len());
        for base in self.bases.into_inner() {
            rig.ok(DeleteBase::of(base)).await;
        }
        assert!(rig.ok(ListBases::default()).await.bases.is_empty());
        rig.ok(Gc {}).await;
        assert_eq!((rig.store.packs().await, rig.rows().await), (Vec::new(), 0));
    }
}

#[tokio::test(start_paused = true)]
async fn a_failure_at_any_step_loses_nothing_and_leaks_nothing() {
    for trap in [Trap::Fail, Trap::FailAfterEffect] {
        let mut steps = 0;
        loop {
            let scene = Scene::new().await;
            let expected = scene.rig.everything().await;
            scene.rig.store.arm(trap, steps);
            let outcome = scene.rig.call(Gc {}).await;
            let has_sprung = scene.rig.store.disarm();
            assert_eq!(outcome.is_err(), has_sprung, "step {steps}");
            scene.rig.restart_server().await;
            assert_eq!(scene.rig.everything().await, expected, "step {steps}");
            scene.finish().await;
            if !has_sprung {
                break;
            }
            steps += 1;
        }
        assert!(steps > 12, "only {steps} steps");
    }
}

/// Runs `race` while the collector is frozen, at each step in turn.
async fn race_every_step(race: impl AsyncFn(&Scene)) {
    for steps in 0.. {
        let scene = Scene::new().await;
        scene.rig.store.arm(Trap::Freeze, steps);
        let expected = {
            // Asked directly, so that it can still answer once it has been replaced.
            let node = scene.rig.node();
            let gc = node.call(BASES_SHARD, &Gc {});
            tokio::pin!(gc);
            tokio::select! {
                biased;
                () = scene.rig.store.sprung() => {}
                _ = &mut gc => return assert!(steps > 12, "only {steps} steps"),
            }
            race(&scene).await;
            let expected = scene.rig.everything().await;
            scene.rig.store.disarm();
            // A collector that has been deposed meanwhile fails, but has found no damage.
            if let Err(error) = gc.await {
                assert!(error.is_retryable(), "step {steps}: {error}");
            }
            expected
        };
        assert_eq!(scene.rig.everything().await, expected, "step {steps}");
        scene.finish().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_pass_races_a_fork_and_the_deletion_of_its_parent() {
    race_every_step(async |Scene { rig, cousins, .. }| {
        rig.child(format!("{}@4", cousins[0])).await;
        rig.delete(&cousins[..1]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_pass_races_a_resume_with_uploads_and_a_fold() {
    race_every_step(async |Scene { rig, cousins, .. }| {
        let mut mount = rig.mount(cousins[0]).await;
        mount.write("new", 9000).await;
        rig.ok(mount.folded().await).await;
        mount.write_folded(&[("newer", 9000)]).await;
        mount.pause().await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_pass_races_a_commit_and_the_deletion_of_its_session() {
    race_every_step(async |Scene { rig, cousins, bases, .. }| {
        let made = rig.ok(rig.commit(cousins[0], "made")).await.base;
        bases.borrow_mut().push(made);
        rig.delete(cousins).await;
        rig.create("made").await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_pass_races_merges_within_and_between_families() {
    race_every_step(async |Scene { rig, cousins, stranger, .. }| {
        assert!(rig.ok(rig.merge(cousins[0], cousins[1])).await.applied);
        assert!(rig.ok(rig.merge(cousins[1], *stranger)).await.applied);
        rig.delete(cousins).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deposed_collector_wakes_after_its_successor_has_written_and_collected() {
    race_every_step(async |Scene { rig, cousins, .. }| {
        rig.restart_server().await;
        rig.write(cousins[0], &[("new", 9000)]).await;
        rig.trim_to_head(cousins[0]).await;
        rig.ok(Gc {}).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_deposed_collector_wakes_after_its_successor_has_collected_what_it_was_marking() {
    race_every_step(async |Scene { rig, cousins, stranger, .. }| {
        rig.restart_server().await;
        rig.delete(&[cousins[0], cousins[1], *stranger]).await;
        rig.ok(Gc {}).await;
    })
    .await;
}
