//! Keeps the dead orphans of a task's process 1 from using up its container's processes.
//!
//! An entrypoint such as `tail` reaps none, which does no harm under Docker, since that sets no limit.
//! Only a parent can reap, so the limit is raised by their number instead.

use std::collections::HashSet;
use std::fs;
use std::sync::Arc;
use std::time::Duration;

use rustix::process::Pid;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::refusals::Refusals;
use crate::process::children;

const INTERVAL: Duration = Duration::from_millis(200);
/// Each still takes one of the machine's process ids, so a container gets one part in this many of those.
const SHARE: usize = 16;

/// Returns once the container's cgroup has gone.
pub async fn make_room(
    refusals: Arc<Refusals>,
    init: Pid,
    limit: usize,
    process_ids: usize,
) -> Option<()> {
    let (mut zombies, mut last) = (HashSet::new(), 0);
    loop {
        sleep(INTERVAL).await;
        let current = refusals.processes()? as usize;
        // A process's death changes no count, which matters only near the limit.
        if std::mem::replace(&mut last, current) != current || current > zombies.len() + limit / 2 {
            zombies = spawn_blocking(move || find(init, &zombies)).await.ok()?;
            refusals.allow_for_zombies(zombies.len().min(process_ids / SHARE) as u64).ok()?;
        }
    }
}

/// The init's children are the supervisors, and theirs are the commands.
fn find(init: Pid, known: &HashSet<i32>) -> HashSet<i32> {
    let commands = children(init.as_raw_pid()).into_iter().flat_map(children);
    let orphans = commands.filter(|it| shows(*it, "NSpid:", "\t1")).flat_map(children);
    orphans.filter(|it| known.contains(it) || shows(*it, "State:", "(zombie)")).collect()
}

fn shows(process: i32, field: &str, end: &str) -> bool {
    let status = fs::read(format!("/proc/{process}/status")).unwrap_or_default();
    String::from_utf8_lossy(&status).lines().any(|it| it.starts_with(field) && it.ends_with(end))
}
