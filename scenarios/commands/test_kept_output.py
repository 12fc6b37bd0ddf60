"""A command's output reaches a caller whole."""

import re
import time

from harness import TRIGGER, Cluster, eventually, promise


def test_output_that_nobody_was_sent_is_kept(cluster: Cluster) -> None:
    mount, commands = cluster.container(), []
    work = mount.path / "work"
    # Only a call that is still waiting shows the fault, and each waits for 10 s.
    for key in "abc":
        script = f"touch {key}; while [ -e {key} ]; do sleep 0.1; done; echo passed"
        commands.append(["exec", mount.lease, f"--key={key}", "--", "sh", "-c", script])
        caller = cluster.start(*commands[-1])
        eventually((work / key).exists)
        caller.kill()
        assert caller.communicate()[0] == b""
        time.sleep(0.5 if TRIGGER else 12)
        (work / key).unlink()
        time.sleep(0.5)
    for _ in range(85):
        cluster.exec(mount, "head -c 500000 /dev/zero; head -c 500000 /dev/zero >&2").ok()
    outputs = [cluster.run(*words).ok().out for words in commands]
    promise(outputs == ["passed\n"] * 3, outputs)


def test_a_repeated_key_says_what_output_it_lacks(cluster: Cluster) -> None:
    mount = cluster.container()
    first, repeat = (cluster.exec(mount, "seq 400000", "--key=k").ok().out for _ in range(2))
    assert first == "".join(f"{number + 1}\n" for number in range(400_000))
    start, count, end = re.split(r"\n\[forklog left out (\d+) bytes\]\n", repeat)
    promise(first.startswith(start) and first[len(start) + int(count) :] == end)


def test_a_command_does_not_wait_for_late_output_and_says_so(cluster: Cluster) -> None:
    script = "(sleep 600; echo late) &" if TRIGGER else "echo late & wait"
    mount = cluster.container()
    done = cluster.exec(mount, script).ok()
    promise(done.out == ("" if TRIGGER else "late\n"), done)
    promise(cluster.exec(mount, script, "--json").ok().json.get("output_open", False) == TRIGGER)
