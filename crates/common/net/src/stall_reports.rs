//! When this server, a peer or the store last stalled, for clients whose calls that may have held up.
//!
//! A call that waits for a frozen leader or a silent store does not fail, and its host never hears of
//! it. Only the servers can tell its caller, and each sees all of that through its pings and its reads
//! of the roster. So a server's answers list its recent stalls, and a client sees which overlap its call.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::{HeaderMap, HeaderValue};
use axum::middleware::map_response;
use axum::response::Response;
use forklog_core::STALL_MIN;
use parking_lot::Mutex;

/// Its value is a list such as `12.5-9.1, 1.4-0.0`, of how many seconds ago each began and ended.
const HEADER: &str = "forklog-stalls";
const TICK: Duration = Duration::from_millis(250);
/// Longer than a call about a command waits, which is 10 s, and than a client waits for a silent one.
const KEPT_FOR: Duration = Duration::from_secs(30);
const KEPT_MAX: usize = 8;

/// Adds the header to the answers of `routes`. It watches from a thread of its own, so that a busy
/// server does not pass for a frozen one.
pub fn report_stalls(
    routes: axum::Router,
    longest_silence: impl Fn() -> Duration + Send + 'static,
) -> axum::Router {
    let stalls = Arc::new(Mutex::new(RecentStalls::default()));
    let watched = stalls.clone();
    std::thread::spawn(move || {
        loop {
            let silence = longest_silence();
            watched.lock().tick(Instant::now(), silence);
            std::thread::sleep(TICK);
        }
    });
    let add_header = map_response(move |mut response: Response| {
        let span = |(began, ended): (Duration, Duration)| {
            format!("{:.2}-{:.2}", began.as_secs_f64(), ended.as_secs_f64())
        };
        let spans = Vec::from_iter(stalls.lock().ages(Instant::now()).into_iter().map(span));
        if !spans.is_empty() {
            let value = HeaderValue::try_from(spans.join(", ")).expect("it is plain text");
            response.headers_mut().insert(HEADER, value);
        }
        std::future::ready(response)
    });
    routes.route_layer((add_header, crate::Shallow))
}

/// The stalls that an answer has just listed.
pub(crate) fn listed_in(headers: &HeaderMap) -> Vec<Range<Instant>> {
    let now = Instant::now();
    let moment = |ago: &str| now.checked_sub(Duration::try_from_secs_f64(ago.parse().ok()?).ok()?);
    let span = |text: &str| {
        let (began, ended) = text.trim().split_once('-')?;
        Some(moment(began)?..moment(ended)?)
    };
    let list = headers.get(HEADER).and_then(|it| it.to_str().ok()).unwrap_or_default();
    list.split(',').filter_map(span).collect()
}

#[derive(Default)]
struct RecentStalls {
    /// Oldest first. They do not touch.
    spans: VecDeque<Range<Instant>>,
    ticked: Option<Instant>,
}

impl RecentStalls {
    /// Call it at each tick, with the longest `silence` that is going on.
    fn tick(&mut self, now: Instant, silence: Duration) {
        self.note_freeze(now);
        self.add(now, silence);
        self.ticked = Some(now);
    }

    /// How long ago each began and ended.
    fn ages(&mut self, now: Instant) -> Vec<(Duration, Duration)> {
        // A server that has just been thawed may answer before its next tick.
        self.note_freeze(now);
        self.spans.retain(|it| now - it.end < KEPT_FOR);
        self.spans.iter().map(|it| (now - it.start, now - it.end)).collect()
    }

    fn note_freeze(&mut self, now: Instant) {
        self.add(now, self.ticked.map_or(Duration::ZERO, |it| (now - it).saturating_sub(TICK)));
    }

    fn add(&mut self, now: Instant, silence: Duration) {
        let Some(mut start) = now.checked_sub(silence).filter(|_| silence >= STALL_MIN) else {
            return;
        };
        while let Some(earlier) = self.spans.pop_back_if(|it| it.end >= start) {
            start = start.min(earlier.start);
        }
        if self.spans.len() == KEPT_MAX {
            self.spans.pop_front();
        }
        self.spans.push_back(start..now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_keeps_each_silence_or_freeze_of_a_second_for_a_while() {
        let (mut stalls, start) = (RecentStalls::default(), Instant::now());
        let silences = [0, 1, 2, 3, 0, 1, 2, 3, 4, 5, 6, 0];
        for (tick, silence) in (0..).zip(silences) {
            stalls.tick(start + TICK * tick, TICK * silence);
        }
        assert_eq!(stalls.ages(start + TICK * 12), [(TICK * 8, TICK * 2)]);
        let thawed = start + TICK * 32;
        assert_eq!(stalls.ages(thawed), [(TICK * 28, TICK * 22), (TICK * 20, Duration::ZERO)]);
        for tick in 0..120 {
            stalls.tick(thawed + TICK * tick, Duration::ZERO);
        }
        assert_eq!(stalls.ages(thawed + KEPT_FOR), []);
    }
}
