//! Process 1 of a container. It starts a supervisor for each command, and reaps orphans.
//!
//! A command can kill its supervisor, as `kill -9 -1` does, but not this process. The command then
//! becomes this one's child, and this one takes the supervisor's place. So the outcome is the same
//! as under Docker, where a command's parent is out of its reach.

use core::ffi::CStr;
use core::sync::atomic::AtomicI32;
use core::sync::atomic::Ordering::SeqCst;

use super::process_tree::kill_trees;
use super::supervisor::{Attachment, obey, supervise};
use super::sys::{self, Change, Child, ChildSignals, Fd, Pages, Pid, Polled, Result};
use super::wire::{Report, Step, VERSION};

const CHANNEL: Fd = 0;
/// More than a lease may run, since a killed command keeps its slot until its processes are gone.
const SLOTS: usize = 128;
const KILL_PAUSE_MS: u32 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Slot {
    Free,
    Supervised {
        caller: Fd,
        supervisor: Pid,
    },
    /// Its supervisor was killed.
    Adopted {
        caller: Fd,
    },
    /// It was adopted, and then its caller hung up.
    Dying {
        caller: Fd,
    },
}

impl Slot {
    fn caller(self) -> Option<Fd> {
        match self {
            Self::Free => None,
            Self::Supervised { caller, .. } | Self::Adopted { caller } | Self::Dying { caller } => {
                Some(caller)
            }
        }
    }
}

struct Init {
    slots: [Slot; SLOTS],
    /// The id of each slot's command, which its supervisor's `fork` stores here.
    commands: Pages<AtomicI32>,
    signals: ChildSignals,
}

/// Returns when the shim closes the channel. Until then it has the directory `kept_open` open.
pub fn serve(kept_open: Option<&CStr>) -> Result {
    // No command may trace it or a supervisor, or use their descriptors through `/proc`.
    sys::prctl(sys::PR_SET_DUMPABLE, 0)?;
    (1..=64).for_each(sys::default_signal);
    // gVisor lets commands open these two all the same, and the runtime's log is no place for them.
    let nowhere = sys::open(sys::AT_FDCWD, c"/dev/null", sys::O_WRONLY)?;
    (1..3).try_for_each(|stream| sys::dup_to(nowhere, stream))?;
    sys::close(nowhere);
    kept_open.map(|dir| sys::open(sys::AT_FDCWD, dir, sys::O_RDONLY)).transpose()?;
    // SAFETY: zeroes are valid numbers.
    let commands = unsafe { Pages::new(SLOTS, true) }?;
    let mut init = Init { slots: [Slot::Free; SLOTS], commands, signals: ChildSignals::new()? };
    sys::send(CHANNEL, &VERSION.to_ne_bytes());
    while init.turn()? {}
    Ok(())
}

impl Init {
    fn turn(&mut self) -> Result<bool> {
        let mut polled = [Polled::readable(-1); SLOTS + 2];
        (polled[0], polled[1]) = (Polled::readable(CHANNEL), Polled::readable(self.signals.0));
        let (mut used, mut pause) = (2, None);
        for (index, slot) in self.slots.iter().enumerate() {
            match slot {
                Slot::Adopted { caller } => {
                    (polled[index + 2], used) = (Polled::readable(*caller), index + 3);
                }
                Slot::Dying { .. } => pause = Some(KILL_PAUSE_MS),
                Slot::Free | Slot::Supervised { .. } => {}
            }
        }
        sys::poll(&mut polled[..used], pause);

        self.signals.clear();
        while let Ok(Some(child)) = sys::changed_child(None, sys::WSTOPPED) {
            self.note(&child);
        }
        for index in 0..SLOTS {
            self.stand_in(index, polled[index + 2].is_ready());
        }
        if polled[0].is_ready() {
            match sys::receive(CHANNEL, &mut [0; 4]) {
                Ok((0, _)) => return Ok(false),
                Ok((_, [caller, input, output, errors, ..])) => {
                    self.start(caller, [input, output, errors]);
                }
                Err(sys::EAGAIN) => {}
                Err(errno) => return Err(errno),
            }
        }
        Ok(true)
    }

    fn start(&mut self, caller: Fd, streams: [Fd; 3]) {
        let mut start = || {
            let index = self.slots.iter().position(|it| *it == Slot::Free).ok_or(sys::EAGAIN)?;
            if streams[2] < 0 {
                return Err(sys::EMFILE);
            }
            match sys::fork(&AtomicI32::new(0))? {
                0 => self.become_supervisor(index, caller, streams),
                supervisor => self.slots[index] = Slot::Supervised { caller, supervisor },
            }
            Ok(())
        };
        if let Err(errno) = start() {
            Report::NotStarted { step: Step::Fork, errno }.send(caller);
            sys::close(caller);
        }
        streams.into_iter().for_each(sys::close);
    }

    fn become_supervisor(&self, index: usize, caller: Fd, streams: [Fd; 3]) -> ! {
        self.slots.iter().filter_map(|slot| slot.caller()).for_each(sys::close);
        sys::close(self.signals.0);
        // The first of these replaces the channel.
        for (target, stream) in (0..).zip(streams) {
            if sys::dup_to(stream, target).is_err() {
                sys::exit(1);
            }
            sys::close(stream);
        }
        supervise(caller, Attachment::Detached, &self.commands.0[index], |_| {
            (0..3).for_each(sys::close);
        })
    }

    fn note(&mut self, child: &Child) {
        for index in 0..SLOTS {
            let (slot, command) = (self.slots[index], self.commands.0[index].load(SeqCst));
            match (slot, child.change) {
                (Slot::Supervised { caller, supervisor }, change) if supervisor == child.id => {
                    match change {
                        // A stopped supervisor would neither report nor kill.
                        Change::Stopped => sys::kill(supervisor, sys::SIGCONT),
                        Change::Exited(_) => self.free(index, None),
                        Change::Signalled(_) if command == 0 => {
                            self.free(index, Some(Report::of(change, 0)));
                        }
                        Change::Signalled(_) => self.slots[index] = Slot::Adopted { caller },
                    }
                }
                (Slot::Free | Slot::Dying { .. }, _) | (_, Change::Stopped) => {}
                (_, change) if command == child.id => {
                    self.free(index, Some(Report::of(change, child.cpu_microseconds)));
                }
                _ => {}
            }
        }
    }

    /// Does what a slot's supervisor would, if that was killed. What the command has orphaned since
    /// is known only by its session.
    fn stand_in(&mut self, index: usize, has_order: bool) {
        let command = self.commands.0[index].load(SeqCst);
        if let Slot::Adopted { caller } = self.slots[index]
            && has_order
            && !obey(caller, command, None)
        {
            self.slots[index] = Slot::Dying { caller };
        }
        if matches!(self.slots[index], Slot::Dying { .. })
            && !kill_trees(|process| process.id == command || process.session == command)
        {
            self.free(index, Some(Report::Killed { cpu_microseconds: 0 }));
        }
    }

    fn free(&mut self, index: usize, report: Option<Report>) {
        if let Some(caller) = core::mem::replace(&mut self.slots[index], Slot::Free).caller() {
            report.inspect(|report| report.send(caller));
            sys::close(caller);
        }
        self.commands.0[index].store(0, SeqCst);
    }
}
