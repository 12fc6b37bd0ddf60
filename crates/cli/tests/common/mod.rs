//! Drives the real binary, with real processes and real mounts, as a user's script would.
//!
//! With `FORKLOG_TEST_STORE=URL` and its `AWS_*` keys, each cluster keeps its data under a new
//! prefix of that bucket, except those made by [`Cluster::on_stand_in`].

// Each test binary uses its own part of this.
#![allow(dead_code)]

mod shell;

use std::ops::Deref;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use forklog_cluster::LocalCluster;
use serde_json::Value;

#[allow(unused_imports)]
pub use shell::{Output, Shell};

/// A cluster in a [`Shell`] of its own, which stops and removes it.
pub struct Cluster(Shell);

/// What `resume` answered.
#[derive(Clone, Debug, serde::Deserialize)]
pub struct Mount {
    pub session: String,
    pub host: String,
    pub path: PathBuf,
    pub lease: String,
    pub epoch: u64,
    pub position: u64,
}

impl Cluster {
    /// Two servers and two hosts.
    pub fn start() -> Self {
        Self::with("")
    }

    /// `flags` are those of `cluster up`.
    pub fn with(flags: &str) -> Self {
        let store = std::env::var("FORKLOG_TEST_STORE")
            .map(|url| format!("--store {url}/{}", forklog_client::fresh_key()));
        Self::on_stand_in(&format!("{flags} {}", store.unwrap_or_default()))
    }

    /// For a test that uses profiles, faults or counters.
    pub fn on_stand_in(flags: &str) -> Self {
        let shell = Shell::new();
        shell.ok(&format!("cluster up $AS_ANY_USER {flags}"));
        Self(shell)
    }

    /// The same cluster through the library.
    pub fn local(&self) -> LocalCluster {
        LocalCluster::open(&self.cluster_dir()).unwrap()
    }

    /// Imports the directory that `script` fills.
    pub fn base(&self, script: &str) -> String {
        let dir = forklog_client::fresh_key();
        self.sh(&format!("mkdir {dir}; cd {dir}; {script}"));
        self.ok(&format!("import {dir}"))
    }

    /// A session of a new base, which `script` fills.
    pub fn session(&self, script: &str) -> String {
        self.ok(&format!("create {}", self.base(script)))
    }

    /// `flags` may be empty, or such as `--host host-1 --takeover`.
    pub fn resume(&self, session: &str, flags: &str) -> Mount {
        serde_json::from_value(self.json(&format!("resume {session} {flags}"))).unwrap()
    }

    /// Answers with the position that was saved.
    pub fn sync(&self, mount: &Mount) -> u64 {
        self.json(&format!("sync {}", mount.lease))["position"].as_u64().unwrap()
    }

    pub fn pause(&self, mount: &Mount) -> u64 {
        self.json(&format!("pause {}", mount.lease))["position"].as_u64().unwrap()
    }

    pub fn fork(&self, from: &str, count: u32) -> Vec<String> {
        self.ok(&format!("fork {from} -n {count}")).lines().map(str::to_owned).collect()
    }

    /// Runs `script` in the mount. It must succeed.
    pub fn within(&self, mount: &Mount, script: &str) -> String {
        self.sh(&format!("cd '{}'; {script}", mount.path.display()))
    }

    /// Resumes `session`, runs `script` in it and pauses. All of that must succeed.
    pub fn edit(&self, session: &str, script: &str) -> String {
        let mount = self.resume(session, "");
        let output = self.within(&mount, script);
        self.pause(&mount);
        output
    }

    /// Every name, kind, mode, link target, modification time and checksum in the mount.
    pub fn listing(&self, mount: &Mount) -> String {
        self.within(mount, LISTING)
    }

    pub fn status(&self) -> Value {
        self.json("cluster status")
    }

    /// The name of the server that leads the shard of `session`.
    pub fn leader_of(&self, session: &str) -> String {
        let shard = session.parse::<forklog_core::SessionId>().unwrap().shard().0 as usize;
        eventually("the shard has a leader", || {
            self.status()["shards"][shard]["leader"].as_str().map(str::to_owned)
        })
    }
}

/// A script that prints what [`Cluster::listing`] does, for any directory.
pub const LISTING: &str = "find . -mindepth 1 -printf '%p %y %m %l %T@\\n' | sort
    find . -type f -print0 | sort -z | xargs -0r cksum";

impl Deref for Cluster {
    type Target = Shell;

    fn deref(&self) -> &Shell {
        &self.0
    }
}

/// Asks until there is an answer. The limit only turns a hang into a failure.
#[track_caller]
pub fn eventually<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(answer) = ask() {
            return answer;
        }
        assert!(started.elapsed() < Duration::from_secs(120), "never came true: {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// A `sleep` that no other test runs, and a script that prints how many there are on the machine.
pub fn unique_sleep() -> (String, String) {
    let sleep = format!("sleep 600.{}", rand::random::<u32>());
    let count = format!("pgrep -cxf \"{sleep}\" || true");
    (sleep, count)
}

/// Each ends the lease of a mount on host-0, and leaves that host fit for the next.
pub fn lease_endings(mount: &Mount) -> [String; 4] {
    let Mount { lease, session, .. } = mount;
    [
        format!("forklog pause {lease}"),
        "forklog cluster drain host-0 --pause; forklog cluster drain host-0 --undo".to_owned(),
        format!("forklog resume {session} --takeover --host host-1"),
        "forklog cluster kill host-0; forklog cluster restart host-0".to_owned(),
    ]
}

/// A command's outcome, without the measurements that differ from run to run.
pub fn unmeasured(mut outcome: Value) -> Value {
    for name in [
        "waited_seconds",
        "outage_seconds",
        "lease_outage_seconds",
        "cpu_seconds",
        "throttled_seconds",
        "read_seconds",
        "save_seconds",
        "peak_memory_bytes",
        "memory_kills",
        "sync_seconds",
    ] {
        outcome.as_object_mut().unwrap().remove(name);
    }
    outcome
}

pub fn pid_of_host(cluster: &Cluster) -> u64 {
    let status = cluster.status();
    let host = status["nodes"].as_array().unwrap().iter().find(|node| node["name"] == "host-0");
    host.unwrap()["pid"].as_u64().unwrap()
}
