//! Mounting, flushing, pausing and losing leases.

use crate::*;

#[tokio::test(start_paused = true)]
async fn heartbeats_go_to_one_server_and_get_round_one_that_is_silent_or_cut_off() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    for (cut_off, sound) in [("seed", "other"), ("other", "seed")] {
        *rig.cluster.cut_off.lock() = Some(cut_off.into());
        let started = Instant::now();
        sleep(100 * HEARTBEAT_INTERVAL).await;
        let beats = rig.cluster.beats.lock();
        let beats = Vec::from_iter(beats.iter().filter(|(sent, ..)| *sent > started));
        assert!(beats.len() <= 110, "{} heartbeats in 100 intervals", beats.len());
        assert!(beats.iter().all(|(.., beat)| beat.leases == [grant.lease]));
        let heard = beats.iter().filter(|(_, to, _)| &*to.0 == sound).map(|(sent, ..)| *sent);
        let times = Vec::from_iter([started].into_iter().chain(heard).chain([Instant::now()]));
        assert!(times.windows(2).all(|pair| pair[1] - pair[0] < LEASE_TERM));
    }
    assert_eq!(rig.call(Probe {}).await.unwrap().leases, [grant.lease]);
    assert!(rig.drain(true, 1).await.unwrap().draining);
    sleep(MOMENT).await;
    assert!(rig.last_beat().draining);
}

#[tokio::test(start_paused = true)]
async fn copies_of_a_mount_call_get_one_mount() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let (first, second) = tokio::join!(rig.mount(&grant), rig.mount(&grant));
    assert_eq!(first, Ok(vec![format!("/mounts/{}", grant.lease)]));
    assert_eq!((second, rig.mount(&grant).await), (first.clone(), first));

    let host = rig.last_beat().host;
    let to_earlier_run = Mount { host: HostRun { run: !host.run, ..host }, grants: vec![grant] };
    assert_eq!(kind(rig.call(to_earlier_run).await), ErrorKind::Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_lease_that_cannot_be_mounted_is_given_back() {
    let rig = Rig::start().await;
    rig.kernel.is_broken.store(true, SeqCst);
    let grant = rig.session.acquire();
    assert_eq!(rig.mount(&grant).await, Err(Error::invalid("there is no /dev/fuse")));
    assert!(!rig.session.is_held());
    rig.kernel.is_broken.store(false, SeqCst);
    rig.assert_gone(&grant).await;
}

#[tokio::test(start_paused = true)]
async fn a_pause_saves_releases_and_can_be_repeated() {
    let rig = Rig::start().await;
    let (grant, workspace) = rig.resume_and_write().await;
    assert_eq!(rig.flush(&grant, AfterFlush::Pause).await, Ok(Position(1)));
    assert!(!rig.session.is_held() && touch(&workspace, b"late").await.is_err());
    assert!(!rig.kernel.mounts.lock().is_empty(), "the caller waited for the unmount");
    rig.assert_gone(&grant).await;

    rig.call(Revoke { lease: grant.lease }).await.unwrap();
    for then in [AfterFlush::Pause, AfterFlush::Fork] {
        assert_eq!(rig.flush(&grant, then).await, Ok(Position(1)));
    }
    // A program may have stored to a mapped page since.
    assert_eq!(kind(rig.flush(&grant, AfterFlush::CarryOn).await), ErrorKind::Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_pause_with_unsaved_writes_takes_one_commit() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    assert_eq!(rig.flush(&grant, AfterFlush::Pause).await, Ok(Position(1)));
    rig.assert_gone(&grant).await;
    assert!(!rig.session.is_held());
    assert_eq!(*rig.session.calls.lock(), ["host/append"]);
}

#[tokio::test(start_paused = true)]
async fn a_pause_that_hears_of_its_own_release_first_has_succeeded() {
    for is_taken_over in [false, true] {
        let rig = Rig::start().await;
        let (grant, _) = rig.resume_and_write().await;
        rig.session.loses_answer.store(true, SeqCst);
        rig.session.stall(is_taken_over);
        let revoke = async {
            sleep(MOMENT).await;
            rig.session.acquire();
            rig.call(Revoke { lease: grant.lease }).await.unwrap();
            rig.session.stall(false);
        };
        let (paused, ()) = tokio::join!(rig.flush(&grant, AfterFlush::Pause), revoke);
        let expected = if is_taken_over { Err(ErrorKind::Fenced) } else { Ok(Position(1)) };
        assert_eq!(paused.map_err(|it| it.kind), expected);
        assert_eq!(rig.session.position(), Position((!is_taken_over).into()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_pause_takes_no_slow_answer_about_its_last_record_for_a_loss() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    rig.session.loses_answer.store(true, SeqCst);
    let revoke = async {
        sleep(MOMENT).await;
        rig.session.acquire();
        rig.session.stall(true);
        rig.call(Revoke { lease: grant.lease }).await.unwrap();
    };
    let recover = async {
        sleep(LEASE_TERM).await;
        rig.session.stall(false);
    };
    let (paused, (), ()) = tokio::join!(rig.flush(&grant, AfterFlush::Pause), revoke, recover);
    assert_eq!(paused, Ok(Position(1)));
}

#[tokio::test(start_paused = true)]
async fn a_pause_outlasts_an_outage_and_its_caller() {
    let rig = Rig::start().await;
    let (grant, workspace) = rig.resume_and_write().await;
    rig.session.stall(true);
    assert!(timeout(100 * LEASE_TERM, rig.flush(&grant, AfterFlush::Pause)).await.is_err());
    assert_eq!(touch(&workspace, b"late").await, Err(Errno::ROFS));
    assert_eq!(rig.last_beat().leases, [grant.lease]);
    rig.session.stall(false);
    assert_eq!(rig.flush(&grant, AfterFlush::Pause).await, Ok(Position(1)));
}

#[tokio::test(start_paused = true)]
async fn no_sync_succeeds_once_a_command_could_have_been_fenced() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    let late_sync = async {
        sleep(MOMENT / 20).await;
        assert!(rig.host.live_workspace(grant.lease).await.is_err());
        rig.flush(&grant, AfterFlush::CarryOn).await
    };
    let (paused, synced) = tokio::join!(rig.flush(&grant, AfterFlush::Pause), late_sync);
    assert_eq!((paused, kind(synced)), (Ok(Position(1)), ErrorKind::Fenced));
}

#[tokio::test(start_paused = true)]
async fn a_silent_leader_is_an_outage_for_a_lease_that_asks() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    rig.mount(&grant).await.unwrap();
    rig.session.stall(true);
    sleep(LEASE_TERM).await;
    assert_eq!(rig.host.waits_of(grant.lease, true), Ok(Default::default()));
    assert_eq!(rig.host.outages().total(), Duration::ZERO);
    sleep(LEASE_TERM).await;
    assert!(rig.host.outages().total() > LEASE_TERM / 2);
}

#[tokio::test(start_paused = true)]
async fn a_lost_lease_fails_and_goes_however_the_host_learns_of_it() {
    for news in ["revoke", "append"] {
        let rig = Rig::start().await;
        let (grant, workspace) = rig.resume_and_write().await;
        rig.session.acquire();
        rig.session.stall(news != "append");
        if news == "revoke" {
            rig.call(Revoke { lease: grant.lease }).await.unwrap();
        }
        assert_eq!(kind(rig.flush(&grant, AfterFlush::CarryOn).await), ErrorKind::Fenced, "{news}");
        assert_eq!(touch(&workspace, b"late").await, Err(Errno::IO));
        rig.assert_gone(&grant).await;
        assert_eq!(kind(rig.flush(&grant, AfterFlush::Pause).await), ErrorKind::Fenced);
        assert_eq!(rig.session.position(), Position(0));

        rig.session.stall(false);
        let (grant, _) = rig.resume_and_write().await;
        assert_eq!(rig.flush(&grant, AfterFlush::CarryOn).await, Ok(Position(1)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_waits_briefly_for_its_mount_and_then_rules_it_out() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let mount_later = async {
        sleep(MOMENT).await;
        rig.mount(&grant).await.unwrap();
    };
    assert_eq!(tokio::join!(rig.flush(&grant, AfterFlush::Fork), mount_later).0, Ok(Position(0)));

    let grant = rig.session.acquire();
    assert_eq!(kind(rig.flush(&grant, AfterFlush::Fork).await), ErrorKind::Fenced);
    assert_eq!(kind(rig.mount(&grant).await), ErrorKind::Fenced);
}

#[tokio::test(start_paused = true)]
async fn a_lease_revoked_while_it_mounts_gets_no_path() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let revoke = async {
        sleep(MOMENT / 2).await;
        rig.call(Revoke { lease: grant.lease }).await.unwrap();
    };
    assert_eq!(kind(tokio::join!(rig.mount(&grant), revoke).0), ErrorKind::Fenced);
    rig.assert_gone(&grant).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_saves_releases_and_unmounts() {
    let rig = Rig::start().await;
    rig.resume_and_write().await;
    rig.host.shutdown(LEASE_TERM).await.unwrap();
    assert!(rig.kernel.mounts.lock().is_empty() && !rig.session.is_held());
    assert_eq!(rig.session.position(), Position(1));
    rig.assert_gone(&rig.session.acquire()).await;
}

#[tokio::test(start_paused = true)]
async fn shutdown_outlasts_an_outage_only_for_writes_that_are_unsaved() {
    for is_saved in [false, true] {
        let rig = Rig::start().await;
        let (grant, _) = rig.resume_and_write().await;
        if is_saved {
            rig.flush(&grant, AfterFlush::CarryOn).await.unwrap();
        }
        rig.session.stall(true);
        let mut stop = std::pin::pin!(rig.host.shutdown_unless(std::future::pending(), LEASE_TERM));
        assert_eq!(timeout(100 * LEASE_TERM, &mut stop).await.is_ok(), is_saved);
        if !is_saved {
            rig.session.stall(false);
            stop.await.unwrap();
            assert!(!rig.session.is_held());
        }
        assert_eq!(rig.session.position(), Position(1));
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_names_what_it_could_not_save() {
    let rig = Rig::start().await;
    let (grant, _) = rig.resume_and_write().await;
    rig.session.stall(true);
    let error = rig.host.shutdown(LEASE_TERM).await.unwrap_err();
    assert_eq!(error.message, format!("could not save {}", grant.lease));
    assert!(rig.kernel.mounts.lock().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_draining_host_gives_back_a_lease_that_was_already_on_its_way() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    assert!(rig.drain(true, 1).await.unwrap().draining);
    assert_eq!(kind(rig.mount(&grant).await), ErrorKind::Unavailable);
    assert!(!rig.session.is_held());
}

#[tokio::test(start_paused = true)]
async fn a_drain_lists_a_lease_that_is_still_being_mounted() {
    let rig = Rig::start().await;
    let grant = rig.session.acquire();
    let (mounted, drained) = tokio::join!(rig.mount(&grant), async {
        sleep(MOMENT / 2).await;
        assert!(rig.host.status().mounts.is_empty());
        rig.drain(true, 1).await
    });
    mounted.unwrap();
    assert_eq!(drained.unwrap().leases, [grant.lease]);
}

#[tokio::test(start_paused = true)]
async fn a_late_undo_ends_no_later_drain_even_after_an_upgrade() {
    let old = Rig::start().await;
    let undo = |turn| SetDraining {
        host: "host-0".into(),
        order: Some(DrainOrder {
            draining: false,
            deadline_ms: None,
            series: 6000,
            turn: Some(turn),
        }),
    };
    let stale = old.call(undo(0)).await.unwrap().unwrap_err();
    assert!(!old.drain(false, 0).await.unwrap().draining);
    for poll in 1..5000 {
        assert!(old.drain(true, poll).await.unwrap().draining);
    }
    let (host_state, _standstill) = old.host.hand_over(LEASE_TERM).await.unwrap();
    assert_eq!(kind(old.drain(false, 5000).await), ErrorKind::Unavailable);
    assert_eq!(kind(old.drain(false, 0).await), ErrorKind::Unavailable);

    let host_state = HostState::decode(&host_state.encode()).unwrap();
    let new = Rig::inherit(old.session.clone(), Kernel::default(), Some(host_state)).await;
    assert!(new.call(undo(stale)).await.unwrap().unwrap().draining);
    assert!(new.drain(false, 0).await.unwrap().draining);
    assert!(!new.drain(false, 5000).await.unwrap().draining);
}

#[tokio::test(start_paused = true)]
async fn a_stopping_hosts_notice_cannot_be_undone() {
    let rig = Rig::start().await;
    rig.resume_and_write().await;
    let undo = async {
        sleep(MOMENT).await;
        rig.drain(false, 1).await
    };
    let ((), undone) = tokio::join!(rig.host.give_notice(LEASE_TERM), undo);
    assert_eq!(kind(undone), ErrorKind::Held);
    assert!(rig.host.is_draining());
}
