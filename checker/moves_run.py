"""The run in which trainers take turns while their hosts are drained, and then killed or frozen."""

import argparse
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from random import Random
from threading import Event

from . import moving, sealed_run
from .client import PATIENCE_SECONDS, Client, Refused
from .faults import Faults
from .moving import HABITS, Trainer
from .record import Fault
from .sessions import Sessions

REQUIRED = (
    moving.EACH_TURN_ONCE,
    moving.NOTHING_DROPPED,
    moving.DRAIN_SURVIVED,
    moving.DEATH_SURVIVED,
    moving.ROLLED_BACK,
    moving.ROLLED_BACK_ONCE,
)
_BLOWS = ("kill", "wipe", "freeze")


class _Director:
    """Each blow waits until the trainers have got over the last, so no turn is cut short thrice."""

    def __init__(
        self, client: Client, faults: Faults, playing: dict[Trainer, Future[None]]
    ) -> None:
        self._client = client
        self._faults = faults
        self._playing = playing

    def _wait(self, what: str, is_so: Callable[[Trainer], bool]) -> None:
        deadline = time.monotonic() + PATIENCE_SECONDS
        while late := [it.habits for it in self._playing if not is_so(it)]:
            for ended in filter(Future.done, self._playing.values()):
                ended.result()
            if time.monotonic() > deadline:
                raise Refused(f"these trainers did not {what}: {late}")
            time.sleep(0.05)

    def await_turns(self) -> None:
        before = {it: it.turns for it in self._playing}
        self._wait("take two more turns", lambda it: it.turns >= before[it] + 2)

    def host_of(self, random: Random, is_wanted: Callable[[Trainer], bool]) -> str:
        return random.choice([it for it in self._playing if is_wanted(it)]).workspace.host

    def drain(self, host: str) -> None:
        """The deadline comes once all who may move have done so."""
        began = time.monotonic()
        self._client.ok("cluster", "drain", host, "--deadline=1h")
        self._wait("leave", lambda it: _is_elsewhere(it, host) or not it.habits.may_move)
        self._client.ok("cluster", "drain", host, "--deadline=1s", "--wait")
        self._client.ok("cluster", "drain", host, "--undo")
        self._client.recorder.add(
            Fault("host: drain", [host], time.monotonic() - began, True, began)
        )
        self.await_turns()

    def strike(self, host: str, blow: str) -> None:
        """A killed host is back at once, and the others only when nobody waits for them."""
        with self._faults.stopped("host", blow, [host]):
            if blow != "kill":
                self._wait("leave", lambda it: it.workspace.host != host or not _goes_on(it))
        self.await_turns()


def _is_elsewhere(trainer: Trainer, host: str) -> bool:
    """One that is rolling back may have been given that host just before the drain."""
    return trainer.is_under_way and trainer.workspace.host != host


def _goes_on(trainer: Trainer) -> bool:
    return trainer.habits.carry_on and trainer.habits.may_move


def play(options: argparse.Namespace, client: Client, faults: Faults) -> None:
    """Drains two hosts and strikes one in each way, and then goes on at random for `--seconds`."""
    root, random, is_over = sealed_run.create_root(options, client), Random(options.seed), Event()

    def start(number: int) -> Trainer:
        sessions = Sessions(client, options.run, "host-0")
        return Trainer(
            sessions, Random(f"{options.seed} {number}"), root, HABITS[number % len(HABITS)]
        )

    count = options.workers * len(HABITS)
    with ThreadPoolExecutor(count + 1) as pool:
        trainers = list(pool.map(start, range(count)))
        playing = {it: pool.submit(it.play, is_over) for it in trainers}
        director = _Director(client, faults, playing)
        try:
            director.await_turns()
            for _ in range(2):
                director.drain(director.host_of(random, lambda it: it.habits.may_move))
            for trainer in trainers:
                trainer.weather = "deaths"
            for blow in _BLOWS:
                director.strike(director.host_of(random, _goes_on), blow)
            for trainer in trainers:
                trainer.weather = "anything"
            others = pool.submit(faults.inject, options.seconds, False)
            while options.seconds and not others.done():
                host = director.host_of(random, lambda _: True)
                if random.random() < 0.5:
                    director.drain(host)
                else:
                    director.strike(host, random.choice(_BLOWS))
            others.result()
        finally:
            is_over.set()
    for ended in playing.values():
        ended.result()
