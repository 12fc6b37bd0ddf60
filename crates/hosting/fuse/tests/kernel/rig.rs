//! A mounter over packs in memory, with a stand-in for each session's server.

use std::fs::File;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::{ChunkRef, Env, Epoch, LeaseId, Position, Result, SessionId, Snapshot};
use forklog_fuse::{Fuse, MountArgs, reset_new_thread};
use forklog_protocol::api::{Fsync, Owner};
use forklog_protocol::node::{Append, Appended, ConfirmLease, Files, Fold, Grant, RotateUpload};
use forklog_protocol::{Address, Caller, Incoming, Net, Router, Servers, Transport};
use forklog_tree::testing::{MemoryPacks, store_files, upload};
use forklog_tree::{PackWriter, Tree};
use forklog_workspace::{Limits, Mounted, Mounter, Resources, Workspace};
use parking_lot::Mutex;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};

/// Far fewer than a host has, so that a test can ask for more.
pub const BLOCKING_THREADS: usize = 48;

pub struct Rig {
    pub fuse: Fuse,
    pub packs: Arc<MemoryPacks>,
    pub base: ChunkRef,
    pub limits: Limits,
    leases: AtomicU32,
    pub runtime: Runtime,
    pub dir: TempDir,
}

pub struct Session<'a> {
    rig: &'a Rig,
    pub path: PathBuf,
    pub workspace: Workspace,
    pub mounted: Arc<dyn Mounted>,
    saved: Arc<Mutex<Snapshot>>,
}

impl Rig {
    pub fn new(files: &[(&str, &[u8])]) -> Self {
        // A host does the same. The usual 1,024 descriptors are too few for a storm of mounts.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
        let runtime = Builder::new_multi_thread()
            .on_thread_start(reset_new_thread)
            .max_blocking_threads(BLOCKING_THREADS)
            .enable_all()
            .build();
        let (runtime, dir) = (runtime.unwrap(), tempfile::tempdir().unwrap());
        let packs = MemoryPacks::new();
        let (base, fuse) = runtime.block_on(async {
            let base = store_files(&PackWriter::new(packs.chunks(), upload(1)), files).await;
            (base.unwrap(), Fuse::start(dir.path(), MountArgs::default()).unwrap())
        });
        Self {
            fuse,
            packs,
            base,
            limits: Limits::default(),
            leases: AtomicU32::new(2),
            runtime,
            dir,
        }
    }

    /// Another host on the same packs.
    pub fn host(&self, name: &str, args: MountArgs) -> Fuse {
        let _runtime = self.runtime.enter();
        Fuse::start(self.dir.path().join(name), args).unwrap()
    }

    pub fn mount_base(&self) -> Session<'_> {
        self.mount(&self.fuse, Snapshot::of_root(self.base), me())
    }

    /// Each session has empty caches of its own.
    pub fn mount(&self, fuse: &Fuse, snapshot: Snapshot, owner: Owner) -> Session<'_> {
        let upload = upload(self.leases.fetch_add(1, Ordering::Relaxed));
        let session = SessionId { family: upload.family, number: upload.number };
        let lease = LeaseId { session, epoch: Epoch(1) };
        let saved = Arc::new(Mutex::new(snapshot.clone()));
        let files = Files {
            snapshot,
            owner: Some(owner),
            fsync: Fsync::Wait,
            base: self.base,
            written_on: None,
            given: Box::default(),
        };
        let grant = Grant { lease, upload, position: Position(0), files };
        let resources =
            Resources::new(Env::real(), self.packs.chunks(), server(&saved), self.limits);
        self.runtime.block_on(async {
            let workspace = Workspace::open(&resources, &grant, owner);
            let mounted = fuse.mount(lease, workspace.clone()).await.unwrap();
            workspace.attach(&mounted);
            Session { rig: self, path: mounted.path().into(), workspace, mounted, saved }
        })
    }

    pub fn file_in(&self, snapshot: &Snapshot, path: &str) -> Option<Bytes> {
        let tree = Tree::open(self.packs.chunks(), snapshot);
        self.runtime.block_on(async {
            let entry = tree.resolve(path.as_bytes()).await.unwrap()?;
            Some(tree.read(entry.ino, 0, usize::MAX).await.unwrap())
        })
    }
}

impl Session<'_> {
    pub fn save(&self) -> Snapshot {
        self.rig.runtime.block_on(self.workspace.save()).unwrap();
        self.saved.lock().clone()
    }

    /// Leaves requests in the kernel until the mount is thawed. A flush must not be caught half way,
    /// since it could then keep a file's lock.
    pub fn stop_reading(&self) {
        self.rig.runtime.block_on(self.mounted.quiesce()).unwrap();
        self.rig.runtime.block_on(self.mounted.freeze()).unwrap();
    }

    pub fn unmount(&self) {
        self.rig.runtime.block_on(self.mounted.unmount());
    }

    /// What another host would find at `path` if this one died now.
    pub fn saved_file(&self, path: &str) -> Option<Bytes> {
        self.rig.file_in(&self.saved.lock().clone(), path)
    }
}

impl Drop for Session<'_> {
    fn drop(&mut self) {
        self.unmount();
    }
}

fn server(saved: &Arc<Mutex<Snapshot>>) -> Servers {
    struct InProcess(Router);

    #[async_trait]
    impl Transport for InProcess {
        async fn send(&self, _: &Address, name: &str, body: Bytes) -> Result<Bytes> {
            self.0.answer(Incoming { caller: Caller::Admin, name, body: &body }).await
        }
    }

    let (mut router, saved) = (Router::default(), saved.clone());
    router.on(|RotateUpload { mut upload, .. }| {
        upload.number += 1 << 20;
        std::future::ready(Ok(upload))
    });
    router.on(move |append: Append| {
        saved.lock().apply(append.change);
        let position = append.after.next();
        std::future::ready(Ok(Appended { position, lost_to_store_errors: Duration::ZERO }))
    });
    router.on(|_: Fold| std::future::ready(Ok(())));
    router.on(|_: ConfirmLease| std::future::ready(Ok(())));
    Servers::new(Net(Arc::new(InProcess(router))), vec![Address("server".into())])
}

pub fn open(path: &Path, flags: i32) -> File {
    File::options().read(true).write(true).custom_flags(flags).open(path).unwrap()
}

pub fn me() -> Owner {
    Owner { uid: rustix::process::geteuid().as_raw(), gid: rustix::process::getegid().as_raw() }
}

pub fn is_kernel_older_than(version: [u32; 2]) -> bool {
    let release = rustix::system::uname().release().to_string_lossy().into_owned();
    release.split(['.', '-']).map_while(|part| part.parse::<u32>().ok()).lt(version)
}

/// Fails, rather than hang, if it never comes to be so.
pub fn wait_until(what: &str, mut is_so: impl FnMut() -> bool) {
    for _ in 0..12_000 {
        if is_so() {
            return;
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    panic!("gave up waiting until {what}");
}
