//! Process 1 of a container. It starts a supervisor for each command, reaps orphans, and relays
//! terminals.
//!
//! A command can kill its supervisor, as `kill -9 -1` does, but not this process. The command then
//! becomes this one's child, and this one takes the supervisor's place. So the outcome is the same
//! as under Docker, where a command's parent is out of its reach.
//!
//! Under gVisor, once a command is process 1 of a namespace of its own, every later child of this process
//! is in there with it. A supervisor would be within the commands' reach, and its command would be left
//! to that process 1, which reports nothing. So such commands are this one's children from the start.

use core::ffi::CStr;
use core::sync::atomic::AtomicI32;
use core::sync::atomic::Ordering::SeqCst;

use super::attaches::Attaches;
use super::first_process::mount_proc;
use super::gvisor;
use super::process_tree::{Found, Killer, each_process, forget_proc, keep_proc};
use super::supervisor::{Attachment, Will, obey, run_directly, stop_tracing, supervise};
use super::survey::Fingerprints;
use super::sys::{self, Change, Child, ChildSignals, Fd, Pages, Pid, Polled, Result};
use super::terminal::{Relay, SETTLED_MS, Terminal};
use super::wire::{FIRST_HAS_ENDED, Order, Report, Step, VERSION};

const CHANNEL: Fd = 0;
/// The container's own `/dev/null`, which was opened before any command could replace it.
const NULL: Fd = 1;
/// More than a lease may run, since a killed command keeps its slot until its processes are gone.
const SLOTS: usize = 128;
const KILL_PAUSE_MS: u32 = 20;
const WAKE_INTERVAL_MS: u64 = 250;
const NO_GROUP: u32 = 65534;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Free,
    Supervised {
        caller: Fd,
        supervisor: Pid,
    },
    /// Its supervisor was killed, or it has never had one.
    Adopted {
        caller: Fd,
    },
    /// It was adopted, and then its caller hung up.
    Dying {
        caller: Fd,
    },
    /// It was process 1 and was adopted. Its caller is finding out whose doing its end was, from what
    /// the kernel keeps until it is reaped.
    Judged {
        caller: Fd,
    },
}

impl Slot {
    fn caller(self) -> Option<Fd> {
        match self {
            Self::Free => None,
            Self::Supervised { caller, .. }
            | Self::Adopted { caller }
            | Self::Dying { caller }
            | Self::Judged { caller } => Some(caller),
        }
    }
}

/// Which PID namespace this process's next child is in.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Nesting {
    Own,
    /// A new one, of which that child will be process 1.
    Empty,
    Below {
        first: Pid,
    },
}

struct Init {
    nesting: Nesting,
    slots: [Slot; SLOTS],
    /// Each slot's supervisor shares one.
    wills: Pages<Will>,
    /// A terminal may outlast its command, so a slot is given only a relay that is free.
    relays: Pages<Relay>,
    relay_of: [Option<usize>; SLOTS],
    /// How many relays have ever been in use at once. The others' memory is never touched.
    relays_used: usize,
    terminals: Result<Fd>,
    is_under_gvisor: bool,
    signals: ChildSignals,
    /// It is never read, since the shim needs the signal to stay pending.
    sigterm: Fd,
    is_sigterm_reported: bool,
    at_start: Fingerprints,
    /// They are counted only in a container that has a command as its process 1.
    attaches: Option<Attaches>,
}

/// Returns when the shim closes the channel. Under gVisor it is given a directory to keep open until
/// then, and the container's limit on processes.
pub fn serve(under_gvisor: Option<(&CStr, &CStr)>) -> Result {
    // `prlimit` reaches only a process whose three group ids all equal the caller's. So no command can
    // take away the descriptors or the memory that this process and the supervisors need.
    sys::set_saved_group(NO_GROUP)?;
    // No command may trace it or a supervisor, or use their descriptors through `/proc`.
    sys::prctl(sys::PR_SET_DUMPABLE, 0)?;
    (1..=64).for_each(sys::default_signal);
    // gVisor lets commands open these two all the same, and the runtime's log is no place for them.
    let nowhere = sys::open(sys::AT_FDCWD, c"/dev/null", sys::O_RDWR_NOCTTY)?;
    (1..3).try_for_each(|stream| sys::dup_to(nowhere, stream))?;
    sys::close(nowhere);
    if let Some((dir, processes)) = under_gvisor {
        gvisor::refuse_unsaved_calls()?;
        gvisor::limit_processes(processes)?;
        sys::open(sys::AT_FDCWD, dir, sys::O_RDONLY)?;
        // gVisor lets any process stop this one, which would then start no command and keep no limit.
        sys::repeat_signal(sys::SIGCONT, WAKE_INTERVAL_MS)?;
        keep_proc()?;
    }
    let mut init = Init {
        nesting: Nesting::Own,
        slots: [Slot::Free; SLOTS],
        // SAFETY: zeroes are valid numbers.
        wills: unsafe { Pages::new(SLOTS, true) }?,
        // SAFETY: zeroes are a valid relay.
        relays: unsafe { Pages::new(SLOTS, false) }?,
        relay_of: [None; SLOTS],
        relays_used: 0,
        terminals: sys::open(sys::AT_FDCWD, c"/dev/pts", sys::O_RDONLY),
        is_under_gvisor: under_gvisor.is_some(),
        signals: ChildSignals::new()?,
        sigterm: sys::watch_signals(sys::signal_bit(sys::SIGTERM))?,
        is_sigterm_reported: false,
        at_start: Fingerprints::take(),
        attaches: None,
    };
    sys::send(CHANNEL, &VERSION.to_ne_bytes());
    while init.turn()? {}
    Ok(())
}

impl Init {
    fn turn(&mut self) -> Result<bool> {
        let mut polled = [Polled::readable(-1); 4 + 3 * SLOTS];
        (polled[0], polled[1]) = (Polled::readable(CHANNEL), Polled::readable(self.signals.0));
        polled[2] = Polled::readable(if self.is_sigterm_reported { -1 } else { self.sigterm });
        polled[3] = self.attaches.as_ref().map_or(polled[3], Attaches::awaited);
        let (first_caller, mut pause) = (4 + 2 * self.relays_used, None);
        let mut used = first_caller;
        for (relay, pair) in self.relays().iter().zip(polled[4..].as_chunks_mut().0) {
            *pair = relay.awaited().unwrap_or(*pair);
            pause = pause.or(relay.is_timed().then_some(SETTLED_MS));
        }
        for ((at, slot), will) in (first_caller..).zip(&self.slots).zip(&*self.wills.0) {
            match slot {
                // The command has yet to read its request, which must not be taken for orders.
                Slot::Adopted { .. } if will.mark.load(SeqCst) == 0 => pause = Some(KILL_PAUSE_MS),
                Slot::Adopted { caller } | Slot::Judged { caller } => {
                    (polled[at], used) = (Polled::readable(*caller), at + 1)
                }
                Slot::Dying { .. } => pause = Some(KILL_PAUSE_MS),
                Slot::Free | Slot::Supervised { .. } => {}
            }
        }
        sys::poll(&mut polled[..used], pause);

        for (relay, pair) in self.relays().iter_mut().zip(polled[4..].as_chunks().0) {
            relay.advance(*pair);
        }
        self.signals.clear();
        for index in 0..SLOTS {
            if let Slot::Judged { caller } = self.slots[index]
                && polled[first_caller + index].is_ready()
                && Order::receive(caller).is_none()
            {
                self.free(index, None);
            }
        }
        while let Some(child) = self.reap() {
            stop_tracing(&child);
            self.note(&child);
        }
        for index in 0..SLOTS {
            self.stand_in(index, polled[first_caller + index].is_ready());
        }
        if let Some(attaches) = self.attaches.as_ref().filter(|_| polled[3].has_input()) {
            attaches.let_one_pass();
        }
        if polled[2].is_ready() {
            self.is_sigterm_reported = true;
            sys::send(CHANNEL, &[0]);
        }
        if polled[0].is_ready() {
            let mut text = [0; 8];
            match sys::receive(CHANNEL, &mut text) {
                Ok((0, _)) => return Ok(false),
                Ok((len, _)) if text[..len] == *b"null" => {
                    sys::discard_signal(sys::SIGTERM);
                    self.is_sigterm_reported = false;
                }
                Ok((len, _)) if text[..len] == *b"\"Nest\"" => {
                    sys::unshare(sys::CLONE_NEWPID)?;
                    self.nesting = Nesting::Empty;
                }
                Ok((len, [counter, ..])) if text[..len] == *b"\"Count\"" => match self.attaches {
                    Some(_) => sys::close(counter),
                    // Linux refuses if the host itself runs under a listener, and the task must still run.
                    None => self.attaches = Attaches::count_in(counter).ok(),
                },
                Ok((len, [output, ..])) if text[..len] == *b"\"List\"" => {
                    self.list_processes(output);
                    sys::close(output);
                }
                Ok((len, [output, ..])) if text[..len] == *b"\"Survey\"" => {
                    self.at_start.report_changes(output);
                    sys::close(output);
                }
                Ok((len, [caller, input, output, errors, cell, ..])) => {
                    self.start(caller, [input, output, errors], cell, &text[..len]);
                    sys::close(cell);
                }
                Err(sys::EAGAIN) => {}
                Err(errno) => return Err(errno),
            }
        }
        Ok(true)
    }

    /// Takes the next change of a child. While process 1 is being judged, the others wait behind it.
    fn reap(&mut self) -> Option<Child> {
        if self.slots.iter().any(|it| matches!(it, Slot::Judged { .. })) {
            return None;
        }
        let Some(index) = self.wills.0.iter().position(|it| it.is_joined.load(SeqCst)) else {
            return sys::changed_child(None, sys::WSTOPPED).ok()?;
        };
        let next = sys::changed_child(None, sys::WSTOPPED | sys::WNOWAIT).ok()??;
        match (self.slots[index], Report::of(next.change, next.cpu_microseconds)) {
            (Slot::Supervised { caller, .. } | Slot::Adopted { caller }, Some(report))
                if next.id == self.wills.0[index].command.load(SeqCst) =>
            {
                report.send(caller);
                self.wills.0[index].command.store(0, SeqCst);
                self.slots[index] = Slot::Judged { caller };
                None
            }
            // A stopped child may have been continued meanwhile, and others may still be waiting.
            _ => sys::changed_child(Some(next.id), sys::WSTOPPED).ok()?.or_else(|| self.reap()),
        }
    }

    /// The shim reads it all at once, so this holds no command up.
    fn list_processes(&self, output: Fd) {
        let is_own = |id| {
            let supervises = |slot: &Slot| matches!(slot, Slot::Supervised { supervisor, .. } if *supervisor == id);
            id == 1 || self.slots.iter().any(supervises)
        };
        let _ = each_process(|process, stat| {
            if !is_own(process.id) {
                let _ = sys::write(output, stat).and_then(|_| sys::write(output, &[0]));
            }
        });
    }

    /// Whether a command that is process 1 has begun to end. The kernel then refuses new processes, and
    /// only afterwards kills the others. Those go unreported, since the container is about to end.
    fn is_first_ending(&self) -> bool {
        matches!(self.nesting, Nesting::Below { .. })
            && match sys::fork(&AtomicI32::new(0)) {
                Ok(0) => sys::exit(0),
                probe => probe == Err(sys::ENOMEM),
            }
    }

    fn relays(&mut self) -> &mut [Relay] {
        &mut self.relays.0[..self.relays_used]
    }

    fn terminal_of(&self, index: usize) -> Option<Terminal> {
        self.relay_of[index].map(|relay| self.relays.0[relay].terminal)
    }

    /// Writing to `cell`, if there is one, moves a process to the command's cgroup.
    fn start(&mut self, caller: Fd, mut streams: [Fd; 3], cell: Fd, input_kind: &[u8]) {
        // A killed shim cannot finish dying, or close the channel, while a command keeps one of its pipes
        // locked. Its main thread does die, and by now that is this process's parent.
        let _ = sys::prctl(sys::PR_SET_PDEATHSIG, sys::SIGKILL as usize);
        let mut start = || {
            let index = self.slots.iter().position(|it| *it == Slot::Free).ok_or(sys::EAGAIN)?;
            if streams[2] < 0 {
                return Err(sys::EMFILE);
            }
            if input_kind == b"\"Null\"" {
                sys::dup_to(NULL, streams[0])?;
            } else if input_kind == b"\"Tty\"" {
                let free = self.relays.0.iter().position(Relay::is_free).ok_or(sys::EAGAIN)?;
                let terminal = Terminal::open(self.terminals?)?;
                self.relays.0[free].start(terminal, [streams[0], streams[1]], self.is_under_gvisor);
                (streams[0], streams[1]) = (-1, -1);
                self.relay_of[index] = Some(free);
                self.relays_used = self.relays_used.max(free + 1);
            }
            self.wills.0[index].has_only_mark.store(cell < 0, SeqCst);
            let is_direct = self.nesting != Nesting::Own && input_kind != b"\"Help\"";
            match sys::fork(&AtomicI32::new(0)).inspect_err(|_| self.free(index, None))? {
                0 => {
                    if self.nesting != Nesting::Own {
                        forget_proc();
                    }
                    // Outside its cgroup, its processes could outlive its time limit.
                    let joined = if cell >= 0 { sys::write(cell, b"0").map(drop) } else { Ok(()) };
                    let mounted =
                        if self.nesting == Nesting::Empty { mount_proc() } else { Ok(()) };
                    if let Err(errno) = joined.and(mounted) {
                        Report::NotStarted { step: Step::Fork, errno }.send(caller);
                        sys::exit(1);
                    }
                    sys::close(cell);
                    self.take_streams(index, streams);
                    let (will, terminal) = (&self.wills.0[index], self.terminal_of(index));
                    if is_direct {
                        run_directly(caller, will, terminal)
                    }
                    let let_go = |_| (0..3).for_each(sys::close);
                    supervise(caller, Attachment::Detached, (will, terminal), self.wills.0, let_go)
                }
                command if is_direct => {
                    self.wills.0[index].command.store(command, SeqCst);
                    self.slots[index] = Slot::Adopted { caller };
                    if self.nesting == Nesting::Empty {
                        self.nesting = Nesting::Below { first: command };
                    }
                }
                supervisor => self.slots[index] = Slot::Supervised { caller, supervisor },
            }
            Ok(())
        };
        if let Err(errno) = start()
            && !self.is_first_ending()
        {
            Report::NotStarted { step: Step::Fork, errno }.send(caller);
            sys::close(caller);
        }
        streams.into_iter().for_each(sys::close);
    }

    /// Leaves a new child with its command's standard streams, and with nothing of any other's.
    fn take_streams(&mut self, index: usize, streams: [Fd; 3]) {
        let terminal = self.terminal_of(index);
        let is_own = |fd| terminal.is_some_and(|it| [it.master, it.replica].contains(&fd));
        let relayed = self.relays().iter().flat_map(Relay::descriptors);
        relayed.filter(|fd| !is_own(*fd)).for_each(sys::close);
        self.slots.iter().filter_map(|slot| slot.caller()).for_each(sys::close);
        sys::close(self.signals.0);
        sys::close(self.sigterm);
        // The first of these replaces the channel.
        for (target, stream) in (0..).zip(streams) {
            if sys::dup_to(terminal.map_or(stream, |it| it.replica), target).is_err() {
                sys::exit(1);
            }
            sys::close(stream);
        }
    }

    fn note(&mut self, child: &Child) {
        let is_first = self.nesting == Nesting::Below { first: child.id };
        let is_killed =
            matches!(child.change, Change::Signalled(it) if i32::from(it) == sys::SIGKILL);
        if is_killed && !is_first && self.is_first_ending() {
            return;
        }
        for index in 0..SLOTS {
            let (slot, command) = (self.slots[index], self.wills.0[index].command.load(SeqCst));
            match (slot, child.change) {
                (Slot::Supervised { caller, supervisor }, change) if supervisor == child.id => {
                    match change {
                        // A stopped supervisor would neither report nor kill.
                        Change::Stopped(_) => sys::kill(supervisor, sys::SIGCONT),
                        Change::Exited(_) => self.free(index, None),
                        Change::Signalled(_) if command == 0 => {
                            self.free(index, Report::of(change, 0));
                        }
                        Change::Signalled(_) => self.slots[index] = Slot::Adopted { caller },
                    }
                }
                (Slot::Free | Slot::Dying { .. }, _) | (_, Change::Stopped(_)) => {}
                (_, change) if command == child.id => {
                    self.free(index, Report::of(change, child.cpu_microseconds));
                }
                _ => {}
            }
        }
        if is_first && !matches!(child.change, Change::Stopped(_)) {
            sys::exit(FIRST_HAS_ENDED);
        }
    }

    /// Does what a slot's supervisor would, if that was killed. What the command has orphaned since
    /// is known only by its mark and its session.
    fn stand_in(&mut self, index: usize, has_order: bool) {
        let will = &self.wills.0[index];
        if let Slot::Adopted { caller } = self.slots[index]
            && has_order
            && !obey(caller, will.command.load(SeqCst), self.terminal_of(index))
        {
            self.slots[index] = Slot::Dying { caller };
        }
        if matches!(self.slots[index], Slot::Dying { .. })
            && Killer::default().kill_trees(|it| !it.is_zombie && will.covers(it)) == Found::Nothing
        {
            self.free(index, Some(Report::Killed { cpu_microseconds: 0 }));
        }
    }

    fn free(&mut self, index: usize, report: Option<Report>) {
        if let Some(caller) = core::mem::replace(&mut self.slots[index], Slot::Free).caller() {
            report.inspect(|report| report.send(caller));
            sys::close(caller);
        }
        if let Some(relay) = self.relay_of[index].take() {
            self.relays.0[relay].release();
        }
        self.wills.0[index].is_joined.store(false, SeqCst);
        self.wills.0[index].command.store(0, SeqCst);
        self.wills.0[index].mark.store(0, SeqCst);
    }
}
