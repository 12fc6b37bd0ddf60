"""A move that one front makes or is refused harms no call that comes through another."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from test_e2b_lifetimes import watched

from harness import PATIENCE, eventually
from harness.fronts import Front, output

LARGE = "x" * (3 << 20)
CALLS = {
    "command": (lambda box: output(box, "echo ran >> note; cat note"), "kept\nran\n"),
    "read": (lambda box: box.files.read("note"), "kept\n"),
    "listing": (lambda box: [it.name for it in box.files.list(".")], ["note"]),
    "write": (lambda box: box.files.write("big", LARGE) and box.files.read("big") == LARGE, True),
}


@pytest.mark.usefixtures("ahead_of_others")
@pytest.mark.parametrize("name", CALLS)
def test_a_call_that_a_move_overtakes_goes_to_the_new_lease(
    front_of_two_hosts: Front, name: str
) -> None:
    front, (call, expected) = front_of_two_hosts, CALLS[name]
    box = front.create()
    box.files.write("note", "kept\n")
    host = front.host(box)
    other, link, is_sending = watched(front, b'"command":[', holds=True)
    same = other.connect(box)
    with ThreadPoolExecutor() as pool:
        calling = pool.submit(call, same)
        assert is_sending.wait(PATIENCE)
        lease = front.session(box)["holder"]["lease"]
        front.cluster.call("cluster", "drain", host, "--deadline=1h")
        # A sweeper would take so long that the held call counted as stalled.
        move = {"lease": lease, "to": lease, "same_session": True, "key": "k", "unnoticed": {}}
        eventually(lambda: front.cluster.post("roll-back", json=move).is_success)
        link.to_server.set()
        assert calling.result(PATIENCE) == expected
    assert front.host(box) != host


@pytest.mark.usefixtures("ahead_of_others")
def test_a_sweepers_refusal_lets_no_command_start_on_a_draining_host(
    front_of_two_hosts: Front,
) -> None:
    front = front_of_two_hosts
    box = front.create()
    host, job = front.host(box), box.commands.run("read", background=True, stdin=True, timeout=0)
    other, _, is_asked = watched(front, b'"unnoticed"', holds=False)
    same = other.connect(box)
    front.cluster.call("cluster", "drain", host, "--deadline=1h")
    assert is_asked.wait(PATIENCE)
    # This takes about as long as the refusal, which nothing shows. If it has not come yet, the
    # sweeper's own move succeeds.
    output(box, "sleep 0.3")
    lease = front.session(box)["holder"]["lease"]
    job.send_stdin("\n")
    job.wait()
    assert output(same, "echo $FORKLOG_LEASE").strip() != lease
