"""A workspace moves between its turns by itself, unless a command could tell."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pytest

import forklog
from harness import PATIENCE, Cluster, Reply, Request, Scene, eventually, promise

# It writes half of its work, saves that, and waits for good unless it runs under a later lease.
HALVES = """echo half >> log; sync log; echo begun
    case $FORKLOG_LEASE in *-1) sleep 999; esac; echo whole >> log"""


@pytest.fixture
def pair(scene: Scene) -> Cluster:
    return scene.up("--runtime=runc", hosts=2)


def mount(cluster: Cluster, client: forklog.Client, **options: object) -> forklog.Workspace:
    recorded = {it: options.pop(it) for it in ("services", "runtime") if it in options}
    return client.resume(client.create(cluster.image(), **recorded), host="host-0", **options)


@dataclass
class Signal:
    """An `on_output` that keeps nothing, and so has nothing to take back before a repeat."""

    give: Callable[[], object]

    def __call__(self, *_: object) -> None:
        self.give()

    def rewind(self) -> None:
        pass


def say(workspace: forklog.Workspace, script: str, **options: object) -> str:
    return workspace.exec("sh", "-c", script, **options).stdout.decode().strip()


def refusal_of(workspace: forklog.Workspace) -> str:
    try:
        say(workspace, "echo ran > late")
    except forklog.Fenced as failure:
        return str(failure)
    return "it ran"


def test_an_idle_workspace_leaves_a_draining_host_with_all_its_writes(pair: Cluster) -> None:
    with pair.client() as client, mount(pair, client, ttl=600) as workspace:
        session = workspace.session
        say(workspace, "echo one > log")
        workspace.write_file("/work/note", "put")
        pair.call("cluster", "drain", "host-0", "--deadline=1h", "--wait")
        promise(say(workspace, "cat log note") == "one\nput")
        (move,) = workspace.moves
        promise(
            (move.cause, move.to_host, move.repeated_commands) == ("drained", "host-1", 0), move
        )
        promise((workspace.session, workspace.lease) == (session, move.lease))


def test_a_teams_idle_workspace_hears_of_a_drain(pair: Cluster) -> None:
    with pair.client(token=pair.token("--namespace=red")) as client:
        workspace = client.resume(client.create(client.import_image(pair.layout())), host="host-0")
        say(workspace, "echo one > log")
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: workspace.moves)
        promise(say(workspace, "cat log") == "one")


def test_a_command_may_finish_before_the_move(pair: Cluster) -> None:
    with pair.client() as client, mount(pair, client) as workspace, ThreadPoolExecutor() as pool:
        script = "echo ran >> log; until [ -e go ]; do sleep 0.1; done"
        running = pool.submit(workspace.exec, "sh", "-c", script, sync=True)
        eventually(lambda: workspace.processes())
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: client.show_lease(workspace.lease).draining)
        workspace.write_file("/work/go", "")
        promise(running.result().draining and running.result().returncode == 0)
        promise(say(workspace, "cat log") == "ran" and workspace.host == "host-1")


def test_a_pause_that_gave_no_notice_is_survived(pair: Cluster) -> None:
    """The loop is blocked meanwhile, so only the host can say that the command had not begun."""

    async def play() -> None:
        async with forklog.AsyncClient(cluster=pair.directory, timeout=PATIENCE) as client:
            workspace = await client.resume(await client.create(pair.image()), host="host-0")
            await workspace.exec("sh", "-c", "echo one >> log", sync=True)
            pair.call("cluster", "drain", "host-0", "--pause")
            done = await workspace.exec("sh", "-c", "echo two >> log; cat log")
            promise(done.stdout == b"one\ntwo\n" and not workspace.moves[0].repeated_commands)

    asyncio.run(play())


@pytest.mark.parametrize(
    ("script", "named"),
    [
        ("tail -f /etc/passwd >/dev/null 2>&1 & until pidof tail; do :; done", "'tail'"),
        ("echo kept > /dev/shm/cache", "/dev/shm"),
        ("echo 10.1.1.1 db >> /etc/hosts", "/etc/hosts"),
    ],
    ids=["process", "memory", "hosts"],
)
@pytest.mark.parametrize("runtime", ["runc", "runsc"])
def test_what_no_save_keeps_holds_a_workspace_until_the_deadline(
    scene: Scene, runtime: str, script: str, named: str
) -> None:
    cluster = scene.up(f"--runtime={runtime}", hosts=2)
    with cluster.client() as client:
        workspace = mount(cluster, client, carry_on=True)
        say(workspace, script)
        cluster.call("cluster", "drain", "host-0", "--deadline=1h")
        promise(all(workspace.exec("true").draining for _ in range(2)) and not workspace.moves)
        cluster.call("cluster", "drain", "host-0", "--deadline=0s", "--wait")
        promise(named in (said := refusal_of(workspace)), said)


@pytest.mark.parametrize(
    ("service", "carry_on", "starts"),
    [("sleep 1d", False, 0), ("seed", False, None), ("seed", True, 2)],
)
def test_a_service_starts_again_only_if_it_is_idle_or_that_is_accepted(
    pair: Cluster, service: str, *, carry_on: bool, starts: int | None
) -> None:
    script = service.replace("seed", "echo $KEY >> starts; sleep 1d")
    with pair.client() as client:
        workspace = mount(pair, client, services={"main": script}, carry_on=carry_on)
        workspace.services(env={"KEY": "secret"})
        wait = "touch starts; until [ $(grep -c secret starts) -ge {} ]; do sleep 0.1; done"
        say(workspace, wait.format(int(service == "seed")), sync=True)
        pair.call("cluster", "drain", "host-0", "--pause")
        if starts is None:
            promise("(main)" in (said := refusal_of(workspace)), said)
        else:
            say(workspace, wait.format(starts), time_limit=PATIENCE)
            promise(workspace.moves[0].restarted_services == ["main"] * carry_on)


def test_a_workspace_with_nowhere_to_go_stays(cluster: Cluster) -> None:
    with cluster.client() as client, mount(cluster, client) as workspace:
        say(workspace, "echo one > log", sync=True)
        cluster.call("cluster", "drain", "host-0")
        promise([say(workspace, "cat log", sync=True) for _ in range(3)] == ["one"] * 3)
        promise(not workspace.moves and not client.overview().waiting.calls)


def test_a_move_whose_new_host_goes_during_its_commit_waits_for_another(scene: Scene) -> None:
    """The old lease has ended by then, so the workspace can no longer stay where it is."""
    cluster, store = scene.up_behind_proxy("--runtime=runc", hosts=2)
    balancer, commit, answers = scene.proxy(cluster.url), threading.Lock(), list[int]()
    is_moving, has_gone = threading.Event(), threading.Event()

    def note_move(request: Request) -> Reply | None:
        if request.path != "/v1/roll-back":
            return None
        is_moving.set()
        answers.append((reply := request.forward()).status)
        return reply

    def take_host_first(request: Request) -> None:
        if "/slots/" in request.path and b"host-1" in request.body and is_moving.is_set():
            with commit:
                if not has_gone.is_set():
                    cluster.call("cluster", "drain", "host-1")
                    has_gone.set()

    balancer.rule, store.rule = note_move, take_host_first
    with cluster.client(balancer.url, token=cluster.admin_token) as client:
        workspace = mount(cluster, client)
        say(workspace, "echo one > log", sync=True)
        old = workspace.lease
        cluster.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: answers)
        assert answers[0] != 200
        assert client.show_lease(old).ended.cause == "rolled_back"
        cluster.call("cluster", "drain", "host-1", "--undo")
        promise(say(workspace, "cat log") == "one" and workspace.host == "host-1")


def test_a_move_that_commits_after_its_timeout_loses_no_trial(scene: Scene, pair: Cluster) -> None:
    balancer, held = scene.proxy(pair.url), list[Request]()
    has_committed = threading.Event()

    def hold_moves(request: Request) -> Reply | None:
        if request.path == "/v1/roll-back" and not has_committed.is_set():
            held.append(request)
            return Reply(503, b"")
        return None

    balancer.rule = hold_moves
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client)
        say(workspace, "echo one > log")
        client._inner._servers.timeout = 2
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: workspace._inner._mover._unanswered)
        client._inner._servers.timeout = PATIENCE
        assert held[0].forward().status == 200
        has_committed.set()
        promise(say(workspace, "cat log") == "one" and workspace.host == "host-1")
        promise(len(workspace.moves) == 1, workspace.moves)


def test_a_move_that_found_no_room_leaves_no_copy_to_commit_later(
    scene: Scene, pair: Cluster
) -> None:
    balancer, held, has_given_up = scene.proxy(pair.url), list[Request](), threading.Event()

    def hold_first_copy(request: Request) -> Reply | None:
        if request.path == "/v1/roll-back" and not held:
            held.append(request)
            return Reply(503, b"")
        if request.path == "/v1/roll-back":
            if b"no_room" in (reply := request.forward()).body:
                has_given_up.set()
            return reply
        return None

    balancer.rule = hold_first_copy
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client)
        say(workspace, "echo one > log")
        for host in "host-1", "host-0":
            pair.call("cluster", "drain", host, "--deadline=1h")
        assert has_given_up.wait(PATIENCE)
        say(workspace, "tail -f log > /dev/null 2>&1 & until pidof tail; do :; done")
        pair.call("cluster", "drain", "host-1", "--undo")
        eventually(lambda: b'"queued"' not in held[0].forward().body)
        promise(say(workspace, "pidof tail > /dev/null && cat log") == "one", workspace.moves)


def test_a_move_that_has_committed_outlasts_a_second_timeout(scene: Scene, pair: Cluster) -> None:
    balancer, is_mute = scene.proxy(pair.url), threading.Event()

    def mute_moves(request: Request) -> Reply | None:
        if request.path != "/v1/roll-back" or not is_mute.is_set():
            return None
        request.forward()
        return Reply(503, b"")

    balancer.rule = mute_moves
    is_mute.set()
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client)
        say(workspace, "echo one > log")
        old, client._inner._servers.timeout = workspace.lease, 2
        pair.call("cluster", "drain", "host-0", "--deadline=1h")
        eventually(lambda: pair.call("show", old).get("ended"))
        with pytest.raises(forklog.Unavailable):
            say(workspace, "echo unsent > log")
        client._inner._servers.timeout = PATIENCE
        is_mute.clear()
        promise(say(workspace, "cat log") == "one" and len(workspace.moves) == 1, workspace.moves)


def test_a_workspace_whose_path_or_lease_is_in_use_stays(pair: Cluster) -> None:
    with pair.client() as client:
        by_path, by_id, free = (mount(pair, client) for _ in range(3))
        for workspace in by_path, by_id, free:
            say(workspace, "true", sync=True)
        (by_path.path / "work/file").write_text("")
        client.exec(by_id.lease, "true")
        pair.call("cluster", "drain", "host-0")
        eventually(lambda: free.moves)
        promise(all(it.exec("true").draining and not it.moves for it in (by_path, by_id)))


@pytest.mark.parametrize("fault", ["kill", "freeze"])
def test_after_a_hosts_loss_only_carry_on_repeats_a_command(pair: Cluster, fault: str) -> None:
    with pair.client() as client, ThreadPoolExecutor() as pool:
        idle, unsaved, plain = (mount(pair, client) for _ in range(3))
        carrying = mount(pair, client, carry_on=True, host_timeout=3600)
        for workspace in idle, unsaved, plain, carrying:
            say(workspace, "echo first > log", sync=True)
        for workspace in unsaved, carrying:
            workspace.write_file("/work/note", "put")
        begun = set()
        runs = [
            pool.submit(say, it, HALVES, on_output=Signal(lambda it=it: begun.add(it.session)))
            for it in (plain, carrying)
        ]
        eventually(lambda: len(begun) == 2)
        pair.call("cluster", fault, "host-0")

        promise("`carry_on`" in str(runs[0].exception()), runs[0].exception())
        runs[1].result()
        promise(say(carrying, "cat log note") == "first\nhalf\nwhole\nput")
        promise([it.repeated_commands for it in carrying.moves] == [1], carrying.moves)
        promise(next(client.log(carrying.session)).position == carrying.sync().position)
        eventually(lambda: idle.moves)
        promise(say(idle, "cat log") == "first" and idle.moves[0].cause == "host_lost")
        promise("no checkpoint" in (said := refusal_of(unsaved)), said)
        carrying.pause()
        promise(not client.check(carrying.session).problems)


def test_a_workspace_that_cannot_move_waits_out_its_host_timeout(pair: Cluster) -> None:
    """Its client's own timeout is far shorter, and would end the call with no cause."""
    with pair.client() as client:
        workspace = mount(pair, client, host_timeout=20)
        say(workspace, "tail -f /etc/passwd >/dev/null & until pidof tail; do :; done", sync=True)
        pair.call("cluster", "kill", "host-0")
        eventually(lambda: client.show_lease(workspace.lease).silent)
        client._inner._servers.timeout = 3
        promise("'tail'" in (said := refusal_of(workspace)) and "host-0 was lost" in said, said)


def test_a_command_is_repeated_twice_at_most(pair: Cluster) -> None:
    with pair.client() as client, ThreadPoolExecutor() as pool:
        workspace, hosts = mount(pair, client, carry_on=True), list[str]()
        script = "echo begun; sleep 999"
        note_host = Signal(lambda: hosts.append(workspace.host))
        run = pool.submit(say, workspace, script, on_output=note_host)
        for tries in range(1, 4):
            eventually(lambda tries=tries: len(hosts) == tries)
            pair.call("cluster", "drain", hosts[-1], "--deadline=0s", "--wait")
            pair.call("cluster", "drain", hosts[-1], "--undo")
        promise("cut short 3 times" in str(run.exception()) and len(hosts) == 3, run.exception())


def test_a_drain_moves_no_workspace_that_its_caller_has_paused(pair: Cluster) -> None:
    with pair.client() as client, ThreadPoolExecutor() as pool:
        workspace = mount(pair, client, carry_on=True)
        run = pool.submit(say, workspace, "sleep 999")
        eventually(workspace.processes)
        pair.call("cluster", "drain", "host-0")
        workspace.pause()
        promise(isinstance(run.exception(), forklog.Fenced), run.exception())
        promise(client.show(workspace.session).holder is None and not workspace.moves)


def test_with_carry_on_a_put_outlives_a_death_just_before_its_save(
    scene: Scene, pair: Cluster
) -> None:
    balancer, is_armed = scene.proxy(pair.url), threading.Event()

    def kill_first(request: Request) -> None:
        if request.path == "/v1/sync" and is_armed.is_set():
            is_armed.clear()
            pair.call("cluster", "kill", "host-0")

    balancer.rule = kill_first
    with pair.client(balancer.url, token=pair.admin_token) as client:
        workspace = mount(pair, client, carry_on=True)
        is_armed.set()
        workspace.write_file("/work/note", "put")
        promise(say(workspace, "cat note") == "put" and not workspace.moves[0].repeated_commands)


def test_an_unread_command_holds_a_workspace(pair: Cluster) -> None:
    with pair.client() as client, mount(pair, client, carry_on=True) as workspace:
        process = workspace.start("echo", "kept")
        pair.call("cluster", "drain", "host-0")
        promise(all(workspace.exec("true").draining for _ in range(2)) and not workspace.moves)
        promise(process.wait().stdout == b"kept\n")
        eventually(lambda: workspace.moves)
