//! A store, or something before it, that damages bytes or refuses requests for a while.

use std::time::Duration;

use forklog_core::ErrorKind::*;
use forklog_core::{Error, Result, SessionId};
use forklog_protocol::api::*;
use forklog_protocol::node::ConfirmLease;
use tokio::time::sleep;

use crate::files::{Contents, LARGE};
use crate::rig::Rig;

/// A session with one pack, of which a third is live.
async fn sparse_session(rig: &Rig) -> (SessionId, Contents) {
    let session = rig.session().await;
    let mut mount = rig.mount(session).await;
    mount.write_folded(&[("kept", LARGE), ("dropped", 2 * LARGE)]).await;
    mount.write_folded(&[("dropped", 10)]).await;
    mount.pause().await;
    rig.trim_to_head(session).await;
    (session, rig.contents(session).await)
}

/// A session outside the first shard, whose head a starting server reads before it answers anybody.
async fn session_apart(rig: &Rig) -> SessionId {
    loop {
        let session = rig.session().await;
        if session.shard() != BASES_SHARD {
            return session;
        }
    }
}

async fn has_thin_pack(rig: &Rig) -> bool {
    rig.store.packs().await.iter().any(|pack| pack.key.ends_with(".thin"))
}

/// Flips the same bit of the live file, in the first `count` transfers that have all of it.
fn same_damage(mut count: usize) -> impl FnMut(&str, &mut Vec<u8>) -> Result<()> {
    move |_, bytes| {
        if bytes.len() > LARGE && count > 0 {
            bytes[LARGE / 2] ^= 1;
            count -= 1;
        }
        Ok(())
    }
}

/// Damages the last byte of each object with such a key, and never twice running in the same way.
fn changing_damage(part: String) -> impl FnMut(&str, &mut Vec<u8>) -> Result<()> {
    let mut flip = 0;
    move |key, bytes| {
        if let Some(last) = bytes.last_mut().filter(|_| key.contains(&part)) {
            flip = flip % 251 + 1;
            *last ^= flip;
        }
        Ok(())
    }
}

#[tokio::test(start_paused = true)]
async fn thinning_stores_no_damaged_reply_however_often_it_comes() {
    for count in [2, usize::MAX] {
        let rig = Rig::start().await;
        let (session, contents) = sparse_session(&rig).await;
        rig.store.reads.start(same_damage(count));
        rig.ok(Gc {}).await;
        rig.store.reads.stop();
        assert_eq!(rig.contents(session).await, contents);
        assert_eq!(has_thin_pack(&rig).await, count == 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_pack_is_deleted_only_once_its_thin_copy_has_been_read_back() {
    for count in [2, usize::MAX] {
        let rig = Rig::start().await;
        let (session, contents) = sparse_session(&rig).await;
        rig.store.writes.start(same_damage(count));
        rig.ok(Gc {}).await;
        assert!(has_thin_pack(&rig).await);
        assert_eq!(rig.contents(session).await, contents);
    }
}

#[tokio::test(start_paused = true)]
async fn thinning_again_never_overwrites_the_only_copy() {
    for damaged in [&[".thin"][..], &[".thin", ".spare"]] {
        let rig = Rig::start().await;
        let session = rig.session().await;
        let mut mount = rig.mount(session).await;
        mount.write_folded(&[("kept", LARGE), ("first", LARGE), ("second", LARGE)]).await;
        mount.pause().await;
        let shrink = async |name| {
            let mut mount = rig.mount(session).await;
            mount.write_folded(&[(name, 10)]).await;
            mount.pause().await;
            rig.trim_to_head(session).await;
        };
        shrink("first").await;
        rig.ok(Gc {}).await;
        shrink("second").await;
        let contents = rig.contents(session).await;

        rig.store.writes.start(move |key, bytes| {
            if damaged.iter().any(|suffix| key.ends_with(suffix)) {
                bytes.pop();
            }
            Ok(())
        });
        for _ in 0..2 {
            rig.ok(Gc {}).await;
            assert_eq!(rig.contents(session).await, contents);
        }
        rig.store.writes.stop();
        rig.ok(Gc {}).await;
        assert_eq!(rig.contents(session).await, contents);
        assert!(!rig.store.packs().await.iter().any(|pack| pack.key.ends_with(".spare")));
    }
}

#[tokio::test(start_paused = true)]
async fn a_thin_pack_is_corrupt_only_if_the_same_wrong_bytes_keep_coming() {
    let rig = Rig::start().await;
    let (session, _) = sparse_session(&rig).await;
    rig.ok(Gc {}).await;
    let head = rig.head(session).await;
    rig.store.reads.start(changing_damage(".thin".into()));
    assert_eq!(rig.contents_at(head).await.unwrap_err().kind, Unavailable);
    rig.store.reads.start(same_damage(usize::MAX));
    assert_eq!(rig.contents_at(head).await.unwrap_err().kind, Corrupt);
}

#[tokio::test(start_paused = true)]
async fn a_takeover_outlasts_damaged_replies_and_blames_no_shard() {
    let rig = Rig::start().await;
    let session = session_apart(&rig).await;
    rig.store.reads.start(changing_damage(format!("log/{}/head", session.shard())));
    let meanwhile = async {
        sleep(Duration::from_secs(2)).await;
        assert_eq!(rig.refused(Show { session }).await, Unavailable);
        rig.store.reads.stop();
    };
    tokio::join!(rig.restart_server(), meanwhile);
    rig.ok(Show { session }).await;
}

#[tokio::test(start_paused = true)]
async fn a_closed_shard_gives_its_hosts_no_cause_to_end_their_leases() {
    let rig = Rig::start().await;
    let session = session_apart(&rig).await;
    let mut mount = rig.mount(session).await;
    let append = mount.upload("file", 10).await;
    let head = format!("log/{}/head", session.shard());
    rig.store.reads.start(move |key, bytes| {
        bytes.truncate(if key == head { 9 } else { usize::MAX });
        Ok(())
    });
    let meanwhile = async {
        sleep(Duration::from_secs(2)).await;
        assert_eq!(rig.refused(Show { session }).await, Corrupt);
        assert_eq!(rig.refused(append.clone()).await, Unavailable);
        assert_eq!(rig.refused(ConfirmLease::new(append.lease)).await, Unavailable);
        rig.store.reads.stop();
    };
    tokio::join!(rig.restart_server(), meanwhile);
    rig.ok(append).await;
}

#[tokio::test(start_paused = true)]
async fn the_stores_refusal_of_a_shards_log_is_not_passed_off_as_that_of_a_call() {
    for refusal in [Error::invalid("405 Method Not Allowed"), Error::denied("403 Forbidden")] {
        let rig = Rig::start().await;
        let session = session_apart(&rig).await;
        let head = format!("log/{}/head", session.shard());
        rig.store
            .reads
            .start(move |key, _| if key == head { Err(refusal.clone()) } else { Ok(()) });
        let meanwhile = async {
            sleep(Duration::from_secs(2)).await;
            assert_eq!(rig.refused(rig.fork(session, 1)).await, Unavailable);
            rig.store.reads.stop();
        };
        tokio::join!(rig.restart_server(), meanwhile);
    }
}

#[tokio::test(start_paused = true)]
async fn no_refusal_of_a_request_for_a_pack_is_final() {
    let refuse_thrice = || {
        let mut refusals = (0..3).map(|_| Error::invalid("405 Method Not Allowed"));
        move |key: &str, _: &mut Vec<u8>| match key.starts_with("packs/") {
            true => refusals.next().map_or(Ok(()), Err),
            false => Ok(()),
        }
    };
    let rig = Rig::start().await;
    let session = rig.session().await;
    rig.store.reads.start(refuse_thrice());
    rig.store.writes.start(refuse_thrice());
    rig.write(session, &[("file", LARGE)]).await;
    assert_eq!(rig.contents(session).await.len(), 2);
}
