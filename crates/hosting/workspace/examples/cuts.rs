//! What the cuts of an overlay's upper cost, with the store in memory. It needs root, and 8 GiB.
//!
//! `cargo run --release -p forklog-workspace --example cuts`

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/reference/overlay/rig.rs"]
mod rig;

use std::time::{Duration, Instant};

use forklog_workspace::Applied;
use forklog_workspace::testing::FakeSession;
use rig::Overlay;
use rustix::time::{ClockId, clock_gettime};

const EDIT: &str = "head -c 4096 /dev/urandom | dd of=large bs=4096 seek=9999 conv=notrunc";

fn main() {
    rig::isolate();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let session = FakeSession::new(&[]).await;
        let overlay = &mut Overlay::resume(&session).await;
        turns(overlay, "no change", "true", 3).await;
        turns(overlay, "1 file", "date +%N >file", 3).await;
        let many = "for n in $(seq 2500); do mkdir $n; seq 4000 | split -l 200 - $n/; done";
        turns(overlay, "52,500 new inodes", many, 1).await;
        turns(overlay, "1 file among them", "date +%N >file", 3).await;

        let session = FakeSession::new(&[]).await;
        let overlay = &mut Overlay::resume(&session).await;
        turns(overlay, "a new GiB", "head -c 1G /dev/urandom >large", 1).await;
        turns(overlay, "4 KiB in it", EDIT, 3).await;
        let overlay = &mut Overlay::resume(&session).await;
        turns(overlay, "4 KiB in it, inherited", EDIT, 1).await;
    });
}

async fn turns(overlay: &mut Overlay, name: &str, script: &str, count: usize) {
    for _ in 0..count {
        overlay.sh(script);
        let mut watch = Watch::start();
        let (read, apply) = loop {
            let changes = overlay.upper.read().unwrap();
            let read = watch.lap();
            match overlay.apply(changes).await {
                Applied::Whole => break (read, watch.lap()),
                Applied::ReadAgain => println!("{name}: first {read} and {}", watch.lap()),
            }
        };
        overlay.files.save().await.unwrap();
        let save = watch.lap();
        assert!(!overlay.upper.has_changed(|| None));
        println!("{name}: read {read}, apply {apply}, save {save}, test {}", watch.lap());
    }
}

struct Watch(Instant, Duration);

impl Watch {
    fn start() -> Self {
        Self(Instant::now(), clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap())
    }

    fn lap(&mut self) -> String {
        let Self(wall, cpu) = std::mem::replace(self, Self::start());
        let [wall, cpu] = [self.0 - wall, self.1 - cpu].map(|it| it.as_secs_f64() * 1e3);
        format!("{wall:.1} ms ({cpu:.1} of CPU)")
    }
}
