//! Every interleaving of the real collector with short scripts of real transactions.
//!
//! The collector is a future that is polled by hand, so it stops at each request to the store and
//! at each commit. A script's steps are put at those stops in every possible way. Afterwards all
//! that is retained or held must be readable, and once that is deleted no pack may be left.

mod series;
mod world;

use std::pin::pin;
use std::time::Duration;

use forklog_core::Result;
use forklog_gc::Limits;
use futures::future::maybe_done;
use futures::poll;
use tokio::time::{sleep, timeout};
use world::Action::{self, *};
use world::World;

/// The actions of one step happen with no turn of the collector's between them.
type Script<'a> = &'a [&'a [Action]];

/// The clock is paused, so this passes once every other task is idle.
const STOP: Duration = Duration::from_secs(1);

/// A leaf whose lease has ended, leaving a pack that is needed and one that is not.
const PRIVATE: &[Action] = &[Fork, Acquire, Upload, Append, Fold, Upload, Release];
/// A fork of a deleted session, whose tail still reaches a file that it removed.
const SHARED: &[Action] =
    &[Fork, Acquire, Upload, Append, Remove, Upload, Release, Fork, DeleteParent];

/// Runs the script with step `n` after `stops[n]` stops. False if the collector has fewer stops.
#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn run(start: &[Action], script: Script, stops: &[usize], limits: Limits) -> Result<bool> {
    let mut world = World::new(limits).await?;
    for action in start {
        world.act(*action).await?;
    }
    let (mut collector, mut passed) = (pin!(maybe_done(world.collect())), 0);
    for (step, stop) in script.iter().zip(stops) {
        while passed < *stop {
            if collector.as_mut().output_mut().is_some() {
                return Ok(false);
            }
            _ = poll!(&mut collector);
            sleep(STOP).await;
            passed += 1;
        }
        for action in *step {
            let mut action = pin!(world.act(*action));
            // An action that waits for a lock of the collector's lets the collector go on.
            while timeout(STOP, &mut action).await.ok().transpose()?.is_none() {
                _ = poll!(&mut collector);
            }
        }
    }
    collector.as_mut().await;
    let outcome = collector.take_output().expect("it has ended");
    outcome.or_else(|error| if error.is_retryable() { Ok(()) } else { Err(error) })?;
    world.verify().await?;
    world.collect().await?;
    world.verify().await?;
    world.delete_everything().await.map(|()| true)
}

/// Tries every way to place the steps that follow those placed by `stops`, and counts them.
fn explore(start: &[Action], script: Script, stops: &mut Vec<usize>, limits: Limits) -> usize {
    if stops.len() == script.len() {
        let fail = |error| panic!("{script:?} at {stops:?} after {start:?}: {error}");
        return run(start, script, stops, limits).unwrap_or_else(fail).into();
    }
    let mut total = 0;
    for stop in stops.last().copied().unwrap_or(0).. {
        stops.push(stop);
        let runs = explore(start, script, stops, limits);
        stops.pop();
        if runs == 0 {
            break;
        }
        total += runs;
    }
    total
}

fn holds_in_every_order(script: Script) {
    let ample = Limits::within(1 << 30);
    let least = Limits { links: 1, family_mark_bytes: 1, session_mark_bytes: 1, folds: 1, ..ample };
    for (start, limits) in [(PRIVATE, ample), (SHARED, ample), (PRIVATE, least)] {
        let runs = explore(start, script, &mut Vec::new(), limits);
        println!("{runs} interleavings");
        assert!(runs > 10, "the collector hardly stopped");
    }
}

#[test]
fn a_fork_outlives_its_parent() {
    holds_in_every_order(&[&[BeginFork], &[Commit], &[DeleteParent]]);
    holds_in_every_order(&[&[Fork], &[DeleteParent], &[Acquire, NameAcquired, Release]]);
}

#[test]
fn a_lease_keeps_what_it_acquired_and_what_it_has_yet_to_name() {
    holds_in_every_order(&[&[Acquire, Fold, Upload], &[Remove, Trim], &[NameAcquired, Append]]);
    holds_in_every_order(&[&[Acquire], &[Remove, Fold, Trim]]);
}

#[test]
fn a_lease_may_begin_and_end_under_a_pass() {
    holds_in_every_order(&[&[Acquire], &[Upload], &[Append, Fold], &[Release]]);
}

#[test]
fn a_lease_that_rotates_its_upload_keeps_what_it_may_yet_name() {
    holds_in_every_order(&[&[Acquire, Upload], &[Rotate, Trim], &[Append]]);
    holds_in_every_order(&[&[Acquire, Upload, Append], &[Rotate, Remove, Trim], &[NameAcquired]]);
    holds_in_every_order(&[&[Acquire, Upload, Append, Rotate], &[Upload, Rotate], &[Rotate]]);
    holds_in_every_order(&[&[Acquire, Upload, Rotate], &[FailOver, Rotate], &[Append, Release]]);
}

#[test]
fn a_lease_on_an_overlay_keeps_what_it_acquired_through_its_rotations() {
    let start = &[Acquire, Upload, Append, Release, AcquireOnOverlay, Remove, Rotate, Trim];
    holds_in_every_order(&[start, &[Upload, Append, Rotate, Trim]]);
}

#[tokio::test(start_paused = true)]
async fn a_rotation_gives_up_what_the_open_lease_no_longer_needs() -> Result<()> {
    let mut world = World::new(Limits::within(1 << 30)).await?;
    let rewrite = [Fork, Acquire, Upload, Rotate, Append, Rotate, Remove, Trim];
    for (actions, is_kept) in [(&rewrite[..], true), (&[Rotate], false)] {
        for action in actions {
            world.act(*action).await?;
        }
        world.collect().await?;
        world.verify().await?;
        assert_eq!(world.has_pack_of_last_upload().await?, is_kept);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_upload_with_more_packs_than_a_row_can_list_stops_no_collection() -> Result<()> {
    let mut world = World::new(Limits::within(1 << 30)).await?;
    world.act(Fork).await?;
    world.act(Acquire).await?;
    world.save_packs(270_000).await?;
    world.act(Release).await?;
    world.collect().await?;
    world.verify().await?;
    world.delete_everything().await
}

#[test]
fn a_record_that_names_garbage_is_refused_or_saves_it() {
    holds_in_every_order(&[&[Acquire], &[BeginNamingOrphan], &[Commit]]);
}

#[test]
fn a_hold_outlives_its_session() {
    holds_in_every_order(&[&[Hold], &[Delete]]);
}

#[test]
fn a_deposed_collector_deletes_nothing_of_its_successor() {
    holds_in_every_order(&[&[FailOver], &[Acquire, Upload], &[Append, Release]]);
}
