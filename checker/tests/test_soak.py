"""The rule for levelling off passes a plateau, and fails a leak or a run that could hide one."""

from collections.abc import Callable

import pytest

from checker.bucket import is_fence
from checker.record import Sampled
from checker.soak import CACHE_DISK_MIB, SLACK, levels_off

MINUTES = 60


def soak(
    measure: str,
    curve: Callable[[int], float],
    cache: float = CACHE_DISK_MIB,
    restarted: str = "",
) -> list[Sampled]:
    return [
        Sampled(node, values, minute // 30 if node == restarted else 1, at=minute)
        for minute in range(MINUTES)
        for node, values in (
            ("host-0", {"cache MiB": cache}),
            ("server-0", dict.fromkeys(SLACK, 0.0) | {measure: curve(minute)}),
        )
    ]


@pytest.mark.parametrize("measure", SLACK)
def test_a_steady_leak_fails(measure: str) -> None:
    assert levels_off(soak(measure, lambda minute: 20 * SLACK[measure]))
    assert not levels_off(soak(measure, lambda minute: (20 + minute / 5) * SLACK[measure]))


def test_warming_up_and_spikes_pass() -> None:
    assert levels_off(soak("memory MiB", lambda minute: 30 * min(minute, 15)))
    assert levels_off(soak("mounts", lambda minute: 900 if minute > 55 else 40))


def test_bursts_of_connections_hide_no_leak_and_may_not_grow() -> None:
    assert levels_off(soak("descriptors", lambda minute: 20 + 500 * (minute % 4 > 0)))
    assert not levels_off(soak("descriptors", lambda minute: minute + 500 * (minute % 4 > 0)))
    assert not levels_off(soak("descriptors", lambda minute: 20 + minute**2 * (minute % 4 > 0)))


def test_a_node_that_restarts_may_not_climb_past_its_earlier_peak_or_floor() -> None:
    def beside_a_lasting_server(end: int, floor: int = 100) -> bool:
        curve = [500, *[100] * 44, floor, *[end] * 14]
        restarting = [
            Sampled("server-1", {"memory MiB": value}, pid=minute, at=minute)
            for minute, value in enumerate(curve)
        ]
        return levels_off(soak("threads", lambda minute: 9) + restarting)

    assert beside_a_lasting_server(500)
    assert not beside_a_lasting_server(600)
    assert not beside_a_lasting_server(500, floor=200)


def test_a_run_that_could_hide_a_leak_fails() -> None:
    assert not levels_off(soak("threads", lambda minute: 9, restarted="server-0"))
    assert not levels_off(soak("threads", lambda minute: 9, restarted="host-0"))
    assert not levels_off(soak("threads", lambda minute: 9, cache=CACHE_DISK_MIB / 2))


def test_a_node_that_went_unsampled_fails() -> None:
    samples = soak("threads", lambda minute: 9)
    assert not levels_off([s for s in samples if s.node == "host-0" or s.at < 40])


def test_a_measure_that_went_unsampled_fails() -> None:
    samples = soak("threads", lambda minute: 9)
    for sample in samples:
        sample.values.pop("objects", None)
    assert not levels_off(samples)


def test_only_fences_are_let_grow() -> None:
    assert is_fence("log/0/slots/000000000000002a", 46)
    assert not is_fence("log/0/slots/000000000000002b", 47)
    assert not is_fence("packs/0/1/p-0-1-1-0", 46)
