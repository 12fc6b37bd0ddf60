//! What a workspace promises, case by case.

mod copies;
mod files;
mod garbage;
mod mapped_pages;
mod memory;
mod numbers;
mod saving;
mod sealed;
mod shapes;

use std::time::Duration;

use forklog_workspace::testing::OWNER;
use forklog_workspace::{NewFile, Workspace};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ROOT: u64 = 1;
const MIB: usize = 1 << 20;
const FILE: NewFile = NewFile::new(0o100_644, OWNER);
const DIRECTORY: NewFile = NewFile { mode: 0o040_755, ..FILE };
/// Longer than any retry's patience. The tests' clock skips over it.
const OUTAGE: Duration = Duration::from_secs(600);

/// Bytes that do not compress.
fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(len as u64).fill_bytes(&mut bytes);
    bytes
}

async fn put(workspace: &Workspace, name: &str, data: &[u8]) -> u64 {
    let ino = workspace.make(ROOT, name.as_bytes(), FILE).await.unwrap().ino;
    for (index, part) in data.chunks(MIB).enumerate() {
        workspace.write(ino, (index * MIB) as u64, part, false).await.unwrap();
    }
    ino
}

async fn ino_of(workspace: &Workspace, name: &str) -> Option<u64> {
    Some(workspace.lookup(ROOT, name.as_bytes()).await.unwrap()?.ino)
}

async fn read_all(workspace: &Workspace, ino: u64) -> Vec<u8> {
    workspace.read(ino, 0, u32::MAX).await.unwrap().concat()
}

async fn get(workspace: &Workspace, name: &str) -> Option<Vec<u8>> {
    Some(read_all(workspace, ino_of(workspace, name).await?).await)
}
