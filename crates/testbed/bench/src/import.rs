//! `import`: storing a base, beside `tar | zstd` to the same store.

use std::process::Command;
use std::time::Instant;

use forklog_client::Import;
use forklog_cluster::Options;
use forklog_core::Result;
use forklog_disk::export;
use forklog_protocol::api::{DeleteBase, Gc, Subject};
use forklog_tree::Ino;

use crate::Common;
use crate::archive::Archive;
use crate::report::{Latencies, Report};
use crate::rig::{Rig, repository};
use crate::system::output;

const ROUNDS: usize = 3;

pub async fn run(common: &Common) -> Result<Report> {
    let options = Options { hosts: Some(1), ..Options::default() };
    Rig::run(common, options, async |rig| {
        let base = repository(common, &rig.scratch).await?.dir;
        let store = rig.cluster.store_args().open()?;
        // Neither side should pay for the first read of the disk.
        Archive::save(&store, &base, "warm-up".to_owned()).await?;

        let (mut ours, mut theirs) = (Vec::new(), Vec::new());
        let mut imported = String::new();
        for round in 0..ROUNDS {
            // A tree that is still stored would be found, and not stored again.
            if round > 0 {
                rig.client.call(&DeleteBase::of(imported)).await?;
                rig.client.call_long(&Gc {}).await?;
            }
            let started = Instant::now();
            imported = rig.client.import(&base, Import::default()).await?.to_string();
            ours.push(started.elapsed());
            let started = Instant::now();
            Archive::save(&store, &base, format!("import-{round}")).await?;
            theirs.push(started.elapsed());
        }

        let (started, copy) = (Instant::now(), rig.scratch.join("exported"));
        let (_, tree) = rig.client.open_files(Subject::Base(imported)).await?;
        let exported = export(&tree, Ino::ROOT, &copy, Default::default()).await?;
        let export_seconds = started.elapsed().as_secs_f64();
        output(Command::new("diff").args(["-rq", "--no-dereference"]).args([&base, &copy]))?;

        let (ours, theirs) = (Latencies::from_iter(ours), Latencies::from_iter(theirs));
        let mut report = Report::default();
        report.line(format!("{} names, {} bytes", exported.entries, exported.bytes));
        report.line(format!("import      {ours}\ntar | zstd  {theirs}"));
        report.line(format!("export      {:.0} ms", export_seconds * 1e3));
        report.figure("import", ours);
        report.figure("baseline", theirs);
        report.figure("export_seconds", export_seconds);
        report.at_most("median import time over tar | zstd's", ours.p50 / theirs.p50, 1.0);
        Ok(report)
    })
    .await
}
