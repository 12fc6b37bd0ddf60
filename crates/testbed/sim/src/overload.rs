//! A seed in which nothing fails, but programs want far more than a link can carry.
//!
//! That may cost time in proportion, and nothing more. Other sessions must still be able to save,
//! and when the link is wide again the cluster must be as quick as before.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use forklog_core::{BaseId, StorePacks};
use forklog_protocol::api::{BeginImport, Create, FinishImport, Fsync, ImportBegun, Resume};
use forklog_tree::testing::store_files;
use forklog_tree::{Chunks, PackWriter};
use forklog_workspace::{NewFile, Workspace};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::fleet::{Fleet, OWNER, Shape};
use crate::workload::Lab;
use crate::world::{Link, World};

const ROOT: u64 = 1;
const FILE_BYTES: usize = 1 << 20;
const READERS: usize = 48;
const WRITERS: usize = 12;
/// In time over the link's own, and in bytes from the store over the distinct ones.
const EXCESS_MAX: f64 = 1.5;
const SAVE_TIME_MAX: Duration = Duration::from_secs(1);
const RECOVERY: Duration = Duration::from_secs(5);
/// Some ten round trips to the store, as on a cluster that was never overloaded.
const CALM_READ_TIME_MAX: Duration = Duration::from_secs(1);

/// Panics if the cluster collapses or does not recover.
pub fn run(seed: u64) {
    World::run(seed, async |world| {
        let shape =
            Shape { servers: 1, hosts: 1 + world.below(6), shards: 1, cache_bytes: 8 << 20 };
        let lab = &Lab::new(&Fleet::start(&world, shape));
        let (base, files) = import(lab, READERS).await;
        let (later_base, later_files) = import(lab, READERS / 4).await;
        let (empty, _) = import(lab, 0).await;
        let writers = join_all((0..=WRITERS).map(|_| mount(lab, empty))).await;

        let bytes_per_second = [2e5, 1e6, 4e6][world.below(3)];
        let link = Link::new(bytes_per_second);
        if world.odds(0.7) {
            world.store_weather.lock().link = Some(link);
        } else {
            world.net_weather.lock().links.insert(lab.fleet.process("host-0").address, link);
        }
        let distinct_bytes = (READERS * FILE_BYTES) as f64;
        let allowed = Duration::from_secs_f64(EXCESS_MAX * distinct_bytes / bytes_per_second);
        let bytes_before = world.store_counts.lock().bytes_read;
        let writes =
            writers[1..].iter().zip(&files).map(|(writer, bytes)| save(writer, "large", bytes));
        let load = async { tokio::join!(biased; read_all(lab, base, &files), join_all(writes)) };
        tokio::select! {
            biased;
            done = timeout(allowed, load) => done.expect("collapsed: the link's time was far exceeded"),
            never = keep_saving(&writers[0]) => never,
        };

        *world.store_weather.lock() = Default::default();
        *world.net_weather.lock() = Default::default();
        sleep(RECOVERY).await;
        let excess = (world.store_counts.lock().bytes_read - bytes_before) as f64 / distinct_bytes;
        assert!(excess <= EXCESS_MAX, "the store sent {excess:.1} times the distinct bytes");
        let calm = timeout(CALM_READ_TIME_MAX, read_all(lab, later_base, &later_files));
        calm.await.expect("not recovered: reads are still slow");
    });
}

/// A base of files that do not compress, named by their numbers.
async fn import(lab: &Lab, count: usize) -> (BaseId, Vec<Bytes>) {
    let begin = BeginImport { source: "dir".into(), name: None, from: None, key: lab.fresh_key() };
    let ImportBegun::Open { upload, .. } = lab.must(&begin).await else { panic!("a key repeats") };
    let files = Vec::from_iter((0..count).map(|_| lab.noise(FILE_BYTES)));
    let names = Vec::from_iter((0..count).map(|number| number.to_string()));
    let listed =
        Vec::from_iter(names.iter().zip(&files).map(|(name, bytes)| (&name[..], &bytes[..])));
    let chunks = Chunks::new(Arc::new(StorePacks::new(lab.client.store())), 1 << 20);
    let root = store_files(&PackWriter::new(chunks, upload), &listed).await.expect("nothing fails");
    (lab.must(&FinishImport { upload, root, key: begin.key }).await.base, files)
}

async fn mount(lab: &Lab, base: BaseId) -> Workspace {
    let create = Create {
        base: base.to_string(),
        labels: Default::default(),
        startup: Default::default(),
        limits: Default::default(),
        key: lab.fresh_key(),
    };
    let session = lab.must(&create).await.session;
    let (host, machine, owner, key) = (None, None, None, lab.fresh_key());
    let resumed = lab
        .must(&Resume {
            session,
            host,
            machine,
            takeover: false,
            owner,
            fsync: Fsync::Wait,
            wait: None,
            ttl_ms: None,
            host_timeout_ms: None,
            key,
            only_if: None,
        })
        .await;
    lab.fleet.mount_of(resumed.lease).expect("nothing fails").0
}

/// Reads each file in a new session of its own.
async fn read_all(lab: &Lab, base: BaseId, files: &[Bytes]) {
    join_all(files.iter().enumerate().map(async |(number, bytes)| {
        let workspace = mount(lab, base).await;
        let file = workspace.lookup(ROOT, number.to_string().as_bytes()).await;
        let ino = file.ok().flatten().expect("the base has it").ino;
        let read = workspace.read(ino, 0, FILE_BYTES as u32).await.expect("nothing fails");
        assert!(read.concat() == *bytes, "file {number} is wrong");
    }))
    .await;
}

async fn save(workspace: &Workspace, name: &str, bytes: &[u8]) {
    let file = workspace.make(ROOT, name.as_bytes(), NewFile::new(0o100_644, OWNER)).await;
    workspace.write(file.expect("it is new").ino, 0, bytes, false).await.expect("there is room");
    workspace.save().await.expect("a healthy lease is never lost");
}

async fn keep_saving<T>(workspace: &Workspace) -> T {
    for number in 0_u64.. {
        let saved = timeout(SAVE_TIME_MAX, save(workspace, &number.to_string(), b"small")).await;
        saved.expect("starved: a bystander's small save is slow");
        sleep(SAVE_TIME_MAX).await;
    }
    unreachable!("time ends first")
}
