//! A network that delays, loses and repeats calls, and whose links can be cut in one direction.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use forklog_core::flow::Progress;
use forklog_core::{Error, Result};
use forklog_protocol::{Address, Incoming, Net, Router, Transport};
use tokio::time::sleep;

use super::{Life, Link, Process, digest};

/// One way, as median and 99th percentile in milliseconds.
const LATENCY: (f64, f64) = (0.5, 3.0);
/// A caller gives up after this many keep-alives in a row go unanswered.
const KEEP_ALIVES_MISSED_MAX: u32 = 3;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);
const RETRANSMIT_INTERVAL: Duration = Duration::from_millis(400);
const LATENESS_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub struct NetWeather {
    /// The share of calls that meet some fault.
    pub fault_rate: f64,
    /// Nothing goes from the first of each pair to the second.
    pub cuts: BTreeSet<(Address, Address)>,
    /// The first of each pair cannot call the second, but can answer it, as behind a firewall.
    pub blocked_calls: BTreeSet<(Address, Address)>,
    /// The first of each pair is told that nothing listens at the second.
    pub rejected_calls: BTreeSet<(Address, Address)>,
    /// The nodes whose own link is slow, for calls and for the store.
    pub links: BTreeMap<Address, Arc<Link>>,
}

#[derive(Clone)]
pub struct Listener {
    process: Process,
    router: Arc<Router>,
}

impl Process {
    pub fn net(&self) -> Net {
        Net(Arc::new(self.clone()))
    }

    /// Takes over the address from any earlier run.
    pub fn listen(&self, router: Arc<Router>) {
        let listener = Listener { process: self.clone(), router };
        let earlier = self.world.listeners.lock().insert(self.address.clone(), listener);
        drop(earlier);
    }

    fn is_cut_from(&self, other: &Self) -> bool {
        let link = (self.address.clone(), other.address.clone());
        self.world.net_weather.lock().cuts.contains(&link)
    }

    /// Carries a message to `other`, as TCP would once the link is back and `other` is awake.
    async fn reach(&self, other: &Self) {
        sleep(self.world.latency(LATENCY)).await;
        while self.is_cut_from(other) {
            sleep(RETRANSMIT_INTERVAL).await;
        }
        other.running().await;
    }

    async fn lose_touch_with(&self, other: &Self) {
        let mut missed = 0;
        while missed < KEEP_ALIVES_MISSED_MAX {
            tokio::select! {
                biased;
                () = other.reaches(Life::Dead), if !other.is_cut_from(self) => return,
                () = sleep(KEEP_ALIVE_INTERVAL) => {}
            }
            let is_silent =
                other.life() != Life::Running || self.is_cut_from(other) || other.is_cut_from(self);
            missed = if is_silent { missed + 1 } else { 0 };
        }
    }

    async fn deliver(
        self,
        to: Listener,
        name: String,
        body: Bytes,
        delay: Duration,
    ) -> Result<Bytes> {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        Progress::default().watch(self.transmit(body.len(), &to.process)).await;
        self.reach(&to.process).await;
        let incoming = Incoming { caller: self.caller, name: &name, body: &body };
        let reply = to.router.answer(incoming).await;
        to.process.running().await;
        let said = reply.as_ref().map(|bytes| digest(bytes));
        self.world.note(format_args!(
            "{} answers {name} of {}: {said:?}",
            to.process.address, self.address
        ));
        to.process.transmit(reply.as_ref().map_or(0, Bytes::len), &self).await;
        to.process.reach(&self).await;
        reply
    }
}

#[async_trait]
impl Transport for Process {
    async fn send(&self, to: &Address, name: &str, body: Bytes) -> Result<Bytes> {
        self.running().await;
        let world = &self.world;
        world.note(format_args!("{} calls {name} on {to} {}", self.address, digest(&body)));
        let failed = || Err(Error::unavailable(format!("cannot reach {to}")));
        let Some(listener) = world.listeners.lock().get(to).cloned() else { return failed() };
        if world.net_weather.lock().blocked_calls.contains(&(self.address.clone(), to.clone())) {
            sleep(KEEP_ALIVES_MISSED_MAX * KEEP_ALIVE_INTERVAL).await;
            return failed();
        }
        let other = &listener.process;
        let is_cut = self.is_cut_from(other) || other.is_cut_from(self);
        if other.life() == Life::Dead && !is_cut
            || world.net_weather.lock().rejected_calls.contains(&(self.address.clone(), to.clone()))
        {
            sleep(2 * world.latency(LATENCY)).await;
            return Err(Error::refused(format!("nothing listens at {to}")));
        }
        let launch = |delay| {
            let delivery =
                self.clone().deliver(listener.clone(), name.to_owned(), body.clone(), delay);
            tokio::spawn(Progress::current().watch(delivery))
        };
        if world.odds(world.net_weather.lock().fault_rate) {
            let (fault, delay) = match world.below(3) {
                0 => ("network: call lost", None),
                1 => ("network: answer lost", Some(Duration::ZERO)),
                _ => ("network: call arrives late", Some(world.while_up_to(LATENESS_MAX))),
            };
            world.strike(fault);
            drop(delay.map(launch));
            sleep(world.latency(LATENCY)).await;
            return failed();
        }
        let delivery = launch(Duration::ZERO);
        let abandon = delivery.abort_handle();
        tokio::select! {
            biased;
            reply = delivery => {
                let reply = reply.expect("the world goes on");
                // A proxy may send a request again. No refusal can stop a copy that nobody numbered.
                let rate = world.net_weather.lock().fault_rate;
                if reply.is_ok() && rate > 0.0 && world.odds(rate / 3.0) {
                    world.strike("network: answered call arrives again");
                    drop(launch(world.while_up_to(LATENESS_MAX)));
                }
                reply
            }
            () = self.lose_touch_with(&listener.process) => {
                // What is still in the kernel's buffers may yet arrive.
                if listener.process.life() == Life::Dead || world.odds(0.5) {
                    abandon.abort();
                }
                self.running().await;
                failed()
            }
        }
    }
}
