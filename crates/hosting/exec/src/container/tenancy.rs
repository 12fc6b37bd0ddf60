//! A running container, and what it adds to the outcomes of its commands.

use std::collections::HashSet;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use forklog_core::{Error, Result};
use forklog_init::{FIRST_HAS_ENDED, Request};
use forklog_protocol::api::ExecOutcome;
use futures::future::{BoxFuture, Shared, join};
use parking_lot::Mutex;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};
use rustix::process::{Pid, Signal, WaitStatus, kill_process};
use serde::Serialize;
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::cgroups::limit_helper;
use super::command_cgroups::{Stay, Tenant};
use super::counters::{Counters, Counts};
use super::first_process::{Attaches, Fate, FirstProcess};
use super::losses::{Loss, Subject};
use super::processes::{self, Stat};
use super::runtime::Runtime;
use super::termination::{OwnSigterms, Sender, sender_of_sigterm};
use crate::greeting;
use crate::network::ContainerNetwork;
use crate::shim::streams::has_writer;
use crate::supervisor::{Ending, kill_by_helper};
use crate::verdict::{Evidence, MemoryKills};

/// A first process can be reaped only once all the others are gone, and one may wait for the mount.
const DEATH_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the tracing that a command can cause by signalling the init again and again.
const TRACING_PAUSE: Duration = Duration::from_millis(20);
/// Enough for tens of thousands of processes.
const LISTING_BYTES_MAX: u64 = 16 << 20;
const KILLED: u8 = Signal::KILL.as_raw() as u8;

pub type Exit = Shared<BoxFuture<'static, WaitStatus>>;

/// The shim's end of the socket that is the init's standard input.
pub struct Channel(tokio::net::UnixStream);

impl Channel {
    /// Returns the init's end too.
    pub fn new() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None)?;
        let ours = UnixStream::from(ours);
        ours.set_nonblocking(true)?;
        Ok((Self(ours.try_into()?), theirs))
    }

    /// Returns once the init is ready, or fails if it has died.
    pub async fn greeted(&mut self) -> io::Result<()> {
        let mut version = [0; 4];
        self.0.read_exact(&mut version).await?;
        match u32::from_ne_bytes(version) {
            forklog_init::VERSION => Ok(()),
            other => Err(io::Error::other(format!("its init speaks version {other}"))),
        }
    }
}

/// What a command finds on its standard input. The init knows these by name.
#[derive(Clone, Copy, Serialize)]
pub enum InputKind {
    Pipe,
    Tty,
    /// An empty pipe would not do, since programs such as ripgrep read a pipe in place of their files.
    Null,
}

impl InputKind {
    pub fn of(request: &Request, has_input: bool) -> Self {
        match request.terminal {
            Some(_) => Self::Tty,
            None if has_input => Self::Pipe,
            None => Self::Null,
        }
    }
}

pub struct Container {
    pub id: String,
    /// Under gVisor it only stands for the init, which is a process of another kernel.
    pub process: Pid,
    pub exit: Exit,
    /// It tells this container from the lease's others, also from those of another shim.
    pub instance: u64,
    /// This process's later containers have higher ones.
    ordinal: u64,
    /// That of gVisor's file server.
    gofers_exit: Option<Exit>,
    /// Whether this process has killed it. It may take seconds to die.
    is_killed: AtomicBool,
    pub counters: Arc<Counters>,
    channel: Channel,
    /// How many commands have started.
    started: AtomicU64,
    /// The counts for which a command has answered.
    judged: Mutex<Counts>,
    /// Whether its host has run out of memory since its last command, while it had processes.
    may_have_lagged: AtomicBool,
    /// Whether its death has been put down to a command.
    is_self_inflicted: AtomicBool,
    network: Option<ContainerNetwork>,
    /// What was found to have been done to it from outside, if its init had outlived that.
    outside_stop: OnceLock<&'static str>,
    /// Whether a service has been started in it as process 1.
    has_first: AtomicBool,
    /// That process, if it is one of this kernel's.
    first: OnceLock<Arc<FirstProcess>>,
    attaches: OnceLock<Arc<Attaches>>,
    first_ended: Arc<AtomicBool>,
    shims_sigterms: OwnSigterms,
    /// Held while that is found out. Under gVisor no signal of the machine's reaches a command.
    tracing: Option<tokio::sync::Mutex<()>>,
}

impl Container {
    pub fn new(
        id: &str,
        (process, exit): (Pid, Exit),
        gofers_exit: Option<Exit>,
        channel: Channel,
        network: Option<ContainerNetwork>,
        runtime: &Runtime,
        first_ended: Arc<AtomicBool>,
    ) -> io::Result<Self> {
        static MADE: AtomicU64 = AtomicU64::new(0);
        let counters = Arc::new(Counters::of(process, id, runtime)?);
        if let Some(network) = &network {
            limit_helper(&counters.cpu.group, id, network.helpers_id)?;
        }
        Ok(Self {
            judged: Mutex::new(counters.counts()),
            may_have_lagged: AtomicBool::new(false),
            is_self_inflicted: AtomicBool::new(false),
            id: id.to_owned(),
            process,
            exit,
            instance: rand::random(),
            ordinal: MADE.fetch_add(1, Relaxed),
            gofers_exit,
            is_killed: AtomicBool::new(false),
            counters,
            channel,
            started: AtomicU64::new(0),
            network,
            outside_stop: OnceLock::new(),
            has_first: AtomicBool::new(false),
            first: OnceLock::new(),
            attaches: OnceLock::new(),
            first_ended,
            shims_sigterms: OwnSigterms::from_now()?,
            tracing: (!runtime.is_gvisor()).then(Default::default),
        })
    }

    pub fn is_alive(&self) -> bool {
        let is_doomed = self.is_killed.load(Relaxed) || self.is_cut_off();
        !is_doomed && self.exit.peek().is_none() && has_writer(&self.channel.0)
    }

    /// Whether it is alive, and nothing from outside has told its processes to stop.
    pub async fn is_undisturbed(&self) -> bool {
        self.end_if_terminated().await;
        self.is_alive()
    }

    /// Whether the machine has failed it, although its init may still be running.
    fn is_cut_off(&self) -> bool {
        self.outside_stop.get().is_some() || self.network.as_ref().is_some_and(|it| !it.is_alive())
    }

    /// Its processes may have handled that in any way, long before the host hears of a stop.
    async fn end_if_terminated(&self) {
        let Some(tracing) = &self.tracing else { return };
        self.look_at_first(false).await;
        let _turn = tracing.lock().await;
        if !self.is_alive() {
            return;
        }
        let sender = match self.shims_sigterms.has_any() {
            true => Some(Sender::Outside),
            false => sender_of_sigterm(self.process).await,
        };
        match sender {
            Some(Sender::Outside) => self.end_as_stopped("was sent SIGTERM from outside"),
            // The kernel would drop a later one for as long as this one is pending.
            Some(Sender::Inside) => _ = greeting::send(&self.channel.0, &(), &[]),
            None => {}
        }
    }

    fn end_as_stopped(&self, what: &'static str) {
        self.outside_stop.get_or_init(|| what);
        self.kill();
    }

    /// Call it just before starting the service that is to be process 1.
    pub fn expect_first(&self) -> io::Result<()> {
        self.has_first.store(true, Relaxed);
        match self.tracing {
            Some(_) => {
                let made = Arc::new(Attaches::new()?);
                let counter = self.attaches.get_or_init(|| made).counter();
                greeting::send(&self.channel.0, &"Count", &[counter])
            }
            None => greeting::send(&self.channel.0, &"Nest", &[]),
        }
    }

    /// A kill of process 1 from outside counts as one of the container, as it does under Docker.
    async fn look_at_first(&self, was_killed: bool) {
        let Some(first) = self.first.get() else { return };
        let fate = first.fate(was_killed).await;
        self.first_ended.fetch_or(fate != Fate::Running, Relaxed);
        // The death of the init kills it too, and is judged by itself.
        if fate == Fate::KilledFromOutside && self.is_alive() {
            self.end_as_stopped("had its process 1 killed from outside");
        }
    }

    /// Call it when the end of process 1 has been reported, before its supervisor is dropped.
    pub async fn note_firsts_end(&self, signal: Option<u8>) {
        self.look_at_first(signal == Some(KILLED)).await;
        if self.tracing.is_none() && self.has_first.load(Relaxed) {
            // Under gVisor the init follows it, and no command should be sent there meanwhile.
            let _ = timeout(DEATH_TIMEOUT, self.exit.clone()).await;
        }
    }

    /// Its live processes, apart from forklog's own.
    pub async fn processes(&self) -> io::Result<Vec<Stat>> {
        if self.tracing.is_some() {
            let all = spawn_blocking(processes::all).await??;
            return Ok(all.into_iter().map(|it| it.stat).collect());
        }
        let text = self.ask_init("List").await?;
        Ok(text
            .split(|byte| *byte == 0)
            .filter_map(Stat::parse)
            .filter(|it| !it.is_zombie)
            .collect())
    }

    /// The places in its memory, such as `/dev/shm`, whose files have changed since it started.
    pub async fn changes_in_memory(&self) -> io::Result<Vec<String>> {
        let text = String::from_utf8_lossy(&self.ask_init("Survey").await?).into_owned();
        let list = text.strip_suffix('\0').ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(list.split_terminator('\0').map(Into::into).collect())
    }

    async fn ask_init(&self, question: &str) -> io::Result<Vec<u8>> {
        let (listing, inits_end) = io::pipe()?;
        greeting::send(&self.channel.0, &question, &[inits_end.as_fd()])?;
        drop(inits_end);
        // A command can open the init's end through `/proc`, so this bounds both the bytes and the wait.
        let mut listing = pipe::Receiver::from_owned_fd(listing.into())?.take(LISTING_BYTES_MAX);
        let mut text = Vec::new();
        timeout(DEATH_TIMEOUT, listing.read_to_end(&mut text)).await??;
        Ok(text)
    }

    pub fn kill(&self) {
        self.is_killed.store(true, Relaxed);
        if self.exit.peek().is_none() {
            let _ = kill_process(self.process, Signal::KILL);
        }
    }

    /// Returns once it is dead, and what it had sent has left.
    pub async fn end(&self) {
        self.kill();
        self.exit.clone().await;
        if let Some(network) = &self.network {
            network.flush().await;
        }
    }

    /// Judges each SIGTERM that its init reports, until that has gone.
    pub async fn watch_signals(self: Arc<Self>) {
        while self.channel.0.readable().await.is_ok() {
            match self.channel.0.try_read(&mut [0]) {
                Ok(1..) => {
                    self.end_if_terminated().await;
                    sleep(TRACING_PAUSE).await;
                }
                Err(cause) if cause.kind() == io::ErrorKind::WouldBlock => {}
                Ok(0) | Err(_) => return,
            }
        }
    }

    /// Kills it if its way out closes, since its connections cannot be brought back.
    pub fn depend_on_network(self: &Arc<Self>) -> io::Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let (closed, this) = (network.closed()?, Arc::downgrade(self));
        tokio::spawn(async move {
            if let Some(this) = closed.await.ok().and_then(|()| this.upgrade()) {
                this.kill();
            }
        });
        Ok(())
    }

    /// Whether it is alive, and what it has lost since its last command that was not its own doing.
    pub async fn untold_loss(&self) -> (bool, Option<Loss>) {
        self.end_if_terminated().await;
        let (is_alive, now, before) =
            (self.is_alive(), self.counters.counts(), *self.judged.lock());
        // The counts that explain a death must stay, for whoever asks about it next.
        if is_alive {
            let has_lagged = now.has_shared_shortage(before) && now.may_have_run(before);
            self.may_have_lagged.fetch_or(has_lagged && self.started.load(Relaxed) > 0, Relaxed);
            *self.judged.lock() = now;
        }
        (is_alive, self.loss_between(before, now, is_alive).await)
    }

    /// As [`Self::untold_loss`], but it leaves all the evidence for the next command.
    pub async fn loss_so_far(&self) -> Option<Loss> {
        self.end_if_terminated().await;
        let (is_alive, now, before) =
            (self.is_alive(), self.counters.counts(), *self.judged.lock());
        self.loss_between(before, now, is_alive).await
    }

    async fn loss_between(&self, before: Counts, now: Counts, is_alive: bool) -> Option<Loss> {
        if self.started.load(Relaxed) == 0 || self.is_self_inflicted.load(Relaxed) {
            None
        } else if let Some(shortage) = self.hosts_shortage(before, now, false) {
            Some(self.loss(shortage, is_alive.then_some(now)))
        } else if !is_alive && self.own_death(before).await.is_none() {
            Some(self.death("since its last command"))
        } else {
            None
        }
    }

    /// For a service whose supervisor has gone with no word, which only the container's death explains.
    /// Gives the service's outcome, and the loss if that death was not the lease's own doing.
    pub async fn judge_death(&self) -> (ExecOutcome, Option<Loss>) {
        let (now, before) = (self.counters.counts(), *self.judged.lock());
        let loss = self.loss_between(before, now, false).await;
        let own = self.own_death(before).await.filter(|_| loss.is_none());
        self.is_self_inflicted.fetch_or(own.is_some(), Relaxed);
        self.kill();
        (own.unwrap_or(ExecOutcome::of_signal(KILLED)), loss)
    }

    /// What the commands in it should report, if it has died of their doing.
    async fn own_death(&self, before: Counts) -> Option<ExecOutcome> {
        let (now, killed) = (self.counters.counts(), ExecOutcome::of_signal(KILLED));
        if self.is_cut_off() {
            return None;
        } else if now.init_kills > before.init_kills {
            return Some(ExecOutcome { out_of_memory: true, ..killed });
        }
        self.has_gvisor_ended_itself().await.then_some(killed)
    }

    /// What the host has lacked between two counts, if that has harmed the container.
    fn hosts_shortage(&self, before: Counts, now: Counts, had_command: bool) -> Option<Error> {
        // gVisor keeps the container's limit itself, so the machine refuses only its own threads.
        let lacked_thread = self.tracing.is_none() && now.own_refusals > before.own_refusals;
        let message = if now.has_foreign_kill(before) {
            "the host ran out of memory, and a process in the container was killed for it"
        } else if lacked_thread || now.has_foreign_refusal(before, had_command) {
            "the host ran out of process ids, while the container was within its limit"
        } else {
            return None;
        };
        Some(for_full_host(message))
    }

    /// Linux keeps a container's signals from its first process. gVisor does not, and then exits with
    /// the status that a shell would give, whereas a kill from outside shows as a signal. It exits in the
    /// same way when it loses its file server, which otherwise follows it, with success.
    async fn has_gvisor_ended_itself(&self) -> bool {
        let Some(gofers) = self.gofers_exit.clone() else { return false };
        let exits = timeout(DEATH_TIMEOUT, join(self.exit.clone(), gofers)).await;
        exits.is_ok_and(|(own, gofers)| {
            let is_own = |status| own.exit_status() == Some(i32::from(status));
            (is_own(128 + KILLED) || is_own(FIRST_HAS_ENDED)) && gofers.exit_status() == Some(0)
        })
    }

    /// It has `counts` only if it lives on. Its death comes after any number of kills.
    fn loss(&self, error: Error, counts: Option<Counts>) -> Loss {
        let serial =
            (self.ordinal, counts.map_or(u64::MAX, |it| it.foreign_harms() + it.own_refusals));
        Loss { subject: Subject::Container, serial, error }
    }

    fn death(&self, when: &str) -> Loss {
        let what = match (self.outside_stop.get(), self.is_cut_off()) {
            (Some(what), _) => what,
            (_, true) => "has lost its network",
            _ => "was killed",
        };
        let error = Error::interrupted(format!("the container {what} {when}"))
            .with_hint("do not score it; the lease's next command gets a new container");
        self.loss(error, None)
    }

    /// No two of its commands have the same.
    pub fn next_number(&self) -> u64 {
        self.started.load(Relaxed)
    }

    /// Has the init start a supervisor on `socket`, with the command's standard `streams`.
    pub fn start(
        self: &Arc<Self>,
        socket: UnixStream,
        streams: [OwnedFd; 3],
        input: InputKind,
    ) -> io::Result<Tenancy> {
        let cell = self.counters.take_cell()?;
        let (mut fds, counts) = (vec![socket.as_fd()], self.counters.counts());
        fds.extend(streams.iter().map(AsFd::as_fd));
        fds.extend(cell.as_ref().map(Tenant::door));
        greeting::send(&self.channel.0, &input, &fds)?;
        Ok(Tenancy {
            number: self.started.fetch_add(1, Relaxed),
            container: self.clone(),
            lasting_shortage: AbortOnDropHandle::new(tokio::spawn(
                self.counters.clone().await_lasting_shortage(),
            )),
            judged: *self.judged.lock(),
            counts,
            cell,
            throttled: self.counters.cpu.throttled(),
        })
    }

    fn start_helper(&self, socket: &UnixStream) -> io::Result<()> {
        let (unused, _) = io::pipe()?;
        let fds = [socket.as_fd(), unused.as_fd(), unused.as_fd(), unused.as_fd()];
        greeting::send(&self.channel.0, &"Help", &fds)
    }
}

pub fn for_full_host(message: &str) -> Error {
    Error::interrupted(message).with_hint("do not score it; give the host a lower --capacity")
}

/// The processes that a command may have left at its end.
pub struct Remains {
    container: Weak<Container>,
    number: u64,
    cell: Option<Stay>,
}

impl Remains {
    /// Gives a test of whether one of `container`'s processes is among them.
    pub fn among(&self, container: &Arc<Container>) -> io::Result<impl Fn(&Stat) -> bool + use<>> {
        let is_here = self.container.ptr_eq(&Arc::downgrade(container));
        // A process can shed its mark only where it has a cell.
        let members = self.cell.as_ref().map(Stay::members).transpose()?;
        let (members, mark) =
            (members.map(HashSet::<i32>::from_iter), Request::mark_of(self.number));
        Ok(move |process: &Stat| {
            is_here && members.as_ref().map_or(process.mark == mark, |it| it.contains(&process.id))
        })
    }

    /// Returns whether none of them can run again.
    pub async fn kill(&self) -> bool {
        let Some(container) = self.container.upgrade().filter(|it| it.is_alive()) else {
            return true;
        };
        let is_certain = self.cell.as_ref().is_some_and(Stay::kill_rest);
        kill_by_helper(Some(self.number), |socket| container.start_helper(&socket)).await
            || is_certain
    }
}

/// One command's time in a container, with the container's counts at its start.
pub struct Tenancy {
    number: u64,
    container: Arc<Container>,
    /// Those up to which it had been judged by then. The command answers for the time between the two, in
    /// which services may have started.
    judged: Counts,
    counts: Counts,
    lasting_shortage: AbortOnDropHandle<()>,
    cell: Option<Tenant>,
    throttled: Duration,
}

impl Tenancy {
    /// For how long the container has been held back since the command started.
    pub fn throttled(&self) -> Duration {
        self.container.counters.cpu.throttled().saturating_sub(self.throttled)
    }

    /// What has the init start one more supervisor, which runs no command. Only gVisor needs one.
    pub fn helper(&self) -> Option<impl FnOnce(UnixStream) -> io::Result<()>> {
        self.container.tracing.is_none().then_some(|socket| self.container.start_helper(&socket))
    }

    pub fn remains(&self) -> Remains {
        let (container, cell) = (Arc::downgrade(&self.container), self.cell.as_ref());
        Remains { container, number: self.number, cell: cell.map(Tenant::stay) }
    }

    /// Call it once the service that is process 1 has entered its namespaces.
    pub async fn watch_as_first(&self) {
        let Container { process, counters, attaches, first, .. } = &*self.container;
        let (mark, counters, earlier) =
            (Request::mark_of(self.number), counters.clone(), self.counts);
        // A command that keeps running out of memory must not hide a kill from outside.
        let kills: Box<dyn Fn() -> u64 + Send + Sync> = match &self.cell {
            Some(cell) => Box::new(cell.kill_counter()),
            None => Box::new(move || counters.counts().kills - earlier.kills),
        };
        if let Some(attaches) = attaches.get().cloned()
            && let Some(found) = FirstProcess::find(*process, mark, kills, attaches).await
        {
            first.get_or_init(|| found);
        }
    }

    /// Whether one of the command's processes has been killed for memory.
    pub fn has_memory_kill(&self) -> bool {
        self.cell.as_ref().is_some_and(|cell| cell.kills() > 0)
    }

    /// Kills what a supervisor may have missed, since a process can shed its mark but not its cell.
    pub fn kill_rest(&self) {
        if self.cell.as_ref().is_some_and(|cell| !cell.kill_all()) {
            self.container.kill();
        }
    }

    /// Finds out what befell the container under the command, and has any loss noted. Also returns its
    /// peak of memory.
    pub async fn end(
        self,
        ending: Result<Ending>,
        note: impl FnOnce(Loss) -> Error,
    ) -> (Evidence, Option<u64>) {
        let container @ Container { counters, .. } = &*self.container;
        container.end_if_terminated().await;
        if let Ok(Ending::Unconfirmed(_)) = ending {
            container.is_self_inflicted.fetch_or(container.is_alive(), Relaxed);
            container.kill();
        }
        let now = counters.counts();
        let lives_on = container.is_alive() && !matches!(ending, Ok(Ending::Unknown));
        let mut memory_kills = MemoryKills {
            has_own: self.cell.is_some_and(|cell| cell.kills() > 0),
            in_lease: now.kills - self.counts.kills,
        };
        let shortage_since = |before| container.hosts_shortage(before, now, true);
        let shortage = shortage_since(self.counts).or_else(|| shortage_since(self.judged));
        let surroundings = if let Some(shortage) = shortage {
            Err(container.loss(shortage, lives_on.then_some(now)))
        } else if container.is_cut_off() {
            Err(container.death("under the command"))
        } else if let Ok(Ending::Unknown) = ending {
            let own = container.own_death(self.counts).await;
            container.is_self_inflicted.fetch_or(own.is_some(), Relaxed);
            memory_kills.has_own = own.is_some_and(|it| it.out_of_memory);
            own.map(drop).ok_or_else(|| container.death("under the command"))
        } else {
            Ok(())
        };
        let mut surroundings = surroundings.map_err(note);
        // The container has lost nothing, so no later command need hear of this. An exit of 0 can hide a
        // timeout, as a test's wrapper does, but only a shortage that lasts can have caused one.
        let may_have_lagged =
            container.may_have_lagged.swap(false, Relaxed) || now.has_shared_shortage(self.judged);
        let is_in_doubt = |ending: &Ending| match ending {
            Ending::Exited(_) if self.lasting_shortage.is_finished() => true,
            _ => may_have_lagged && ending.may_be_for_delay(),
        };
        if ending.as_ref().is_ok_and(is_in_doubt) {
            let message = "the host ran out of memory, which may have held the command up";
            surroundings = surroundings.and(Err(for_full_host(message)));
        }
        match lives_on {
            true => *container.judged.lock() = now,
            // An init that has failed this command would fail the next too.
            false if matches!(ending, Ok(Ending::Unknown)) => container.kill(),
            false => {}
        }
        container.first_ended.fetch_or(!lives_on && container.has_first.load(Relaxed), Relaxed);
        let evidence = Evidence {
            surroundings,
            is_kill_certain: true,
            memory_kills,
            first_ended: container.first_ended.load(Relaxed),
            ..Evidence::of(ending)
        };
        (evidence, Some(counters.peak_bytes()).filter(|bytes| *bytes > 0))
    }
}
