//! New work waits for the tasks that are ready, wherever the scheduler has queued them.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use forklog_core::commit_threads;
use forklog_core::flow::Intake;
use futures::poll;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn the_next_batch_waits_for_a_backlog_that_has_overflowed_its_thread() {
    const BACKLOG: usize = 20_000;
    /// The most that one of tokio's threads keeps in its own queue.
    const OWN_QUEUE: usize = 256;
    commit_threads::start();
    let on_the_thread = async {
        let done = Arc::new(AtomicUsize::new(0));
        for done in std::iter::repeat_n(done.clone(), BACKLOG) {
            tokio::spawn(async move { done.fetch_add(1, Relaxed) });
        }
        Intake::in_batches_of(1).enter().await;
        done.load(Relaxed)
    };
    assert!(tokio::spawn(on_the_thread).await.unwrap() >= BACKLOG - OWN_QUEUE);
}

#[tokio::test]
async fn a_caller_that_gives_up_shuts_nobody_out() {
    let intake = Intake::in_batches_of(2);
    intake.enter().await;
    let [mut last, mut next, mut later] = [(); 3].map(|()| Box::pin(intake.enter()));
    for call in [&mut last, &mut next, &mut later] {
        assert!(poll!(call).is_pending());
    }
    drop((last, next));
    assert!(poll!(later).is_ready());
    intake.enter().await;
    intake.enter().await;
}
