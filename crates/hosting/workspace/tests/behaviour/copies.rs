//! Saving data that the lease has stored before.

use forklog_workspace::testing::FakeSession;
use tokio::time::Instant;

use super::*;

#[tokio::test(start_paused = true)]
async fn a_large_copy_is_read_back_in_few_rounds_and_not_stored_again() {
    const ROUND: Duration = Duration::from_secs(1);
    let (session, data) = (FakeSession::new(&[]).await, noise(64 * MIB));
    let workspace = session.resume();
    put(&workspace, "file", &data).await;
    workspace.save().await.unwrap();
    *session.packs.read_time.lock() = Some(ROUND);
    let began = Instant::now();
    put(&workspace, "copy", &data).await;
    workspace.save().await.unwrap();
    assert!((ROUND..3 * ROUND).contains(&began.elapsed()), "{:?}", began.elapsed());
    let stored: usize = session.packs.packs.lock().values().map(|pack| pack.len()).sum();
    assert!(stored < 80 * MIB, "{stored}");
    assert!(get(&session.saved(), "copy").await == Some(data));
}
