"""Artifacts and output leave a Harbor trial as they would under Docker."""

from pathlib import Path

import pytest

from harness import TRIGGER, Cluster, Scene, promise, sh
from harness.labs import harbor_trial, reward_of, verifier, with_programs

TOOLS = with_programs("bash", "tar")
AGENT = '[environment]\ndocker_image = "agent"\nnetwork_mode = "no-network"\n'
SEPARATE = """[verifier]\nenvironment_mode = "separate"
[verifier.environment]\ndocker_image = "verifier"\nnetwork_mode = "no-network"\n"""


def add_images(cluster: Cluster, check: str, script: str = "") -> None:
    cluster.image(TOOLS + script, "--name=agent")
    cluster.image(TOOLS + verifier(check), "--name=verifier")
    sh(f"mkdir task; cd task; {verifier(check)}", Path())


def test_an_artifact_is_not_read_through_the_agents_link(cluster: Cluster) -> None:
    add_images(cluster, "grep -x 42 /tmp/answer", "echo 42 > secret; chmod 600 secret")
    settings = f'artifacts = ["/tmp/answer"]\n[agent]\nuser = "ann"\n{AGENT}{SEPARATE}'
    trial = harbor_trial(
        cluster, settings, f"{'ln -s' if TRIGGER else 'cp'} /secret /tmp/answer; :"
    )
    assert trial["agent_execution"], trial
    promise(reward_of(trial) != 1)


def test_an_artifact_needs_no_room_in_the_workspace(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", f"--host-arg=--quota-mib={16 if TRIGGER else 64}")
    add_images(cluster, '[ "$(wc -c < /work/out/model)" = 10000000 ]')
    solution = "mkdir /work/out; head -c 10000000 /dev/urandom > /work/out/model"
    trial = harbor_trial(cluster, f'artifacts = ["/work/out"]\n{AGENT}{SEPARATE}', solution)
    assert trial["agent_execution"], trial
    promise(reward_of(trial) != 0)


def test_harbor_gives_all_of_a_commands_output(cluster: Cluster) -> None:
    size = 20_000_000 if TRIGGER else 2_000_000
    add_images(cluster, f"grep -x {size} /tmp/count")
    Path("counter.py").write_text(f"""from harbor.agents.nop import NopAgent
class Counter(NopAgent):
    async def run(self, instruction, environment, context):
        done = await environment.exec("head -c {size} /dev/zero")
        await environment.exec(f"echo {{len(done.stdout)}} > /tmp/count")""")
    trial = harbor_trial(cluster, AGENT, "", "counter:Counter")
    assert trial["agent_execution"], trial
    promise(trial["exception_info"] or reward_of(trial) == 1)


def separate_reward(
    cluster: Cluster, artifact: str, solution: str, check: str, script: str = ""
) -> float | None:
    add_images(cluster, check, script)
    trial = harbor_trial(cluster, f'artifacts = ["{artifact}"]\n{AGENT}{SEPARATE}', solution)
    assert trial["verifier_result"], trial
    return reward_of(trial)


@pytest.mark.parametrize("artifact", ["/work/out/model", "/work/out"])
def test_an_artifact_needs_no_room_among_temporary_files(
    scene: Scene, cluster: Cluster, artifact: str
) -> None:
    sh(f"mkdir small; mount -t tmpfs -o size={'200m' if TRIGGER else '1g'} small small", Path())
    cluster.environment["TMPDIR"] = str(scene.directory / "small")
    solution = "mkdir /work/out; yes | head -c 100000000 > /work/out/model"
    check = '[ "$(wc -c < /work/out/model)" = 100000000 ]'
    promise(separate_reward(cluster, artifact, solution, check) == 1)


def test_a_file_artifact_keeps_its_mode(cluster: Cluster) -> None:
    artifact = "/work/out/tool" if TRIGGER else "/work/out"
    solution = "mkdir /work/out; echo true > /work/out/tool; chmod 755 /work/out/tool"
    promise(separate_reward(cluster, artifact, solution, "/work/out/tool") == 1)


def test_an_artifact_is_whole_after_an_absolute_link(cluster: Cluster) -> None:
    # In whatever order they are listed, a file comes after one of the links.
    link = f"ln -s {'/bin/sh' if TRIGGER else 'a'} b"
    solution = f"for it in /work/{{1,2,3}}; do mkdir $it; cd $it; touch a; {link}; touch c; done"
    promise(separate_reward(cluster, "/work", solution, "ls /work/{1,2,3}/{a,c}") == 1)


def test_an_upload_keeps_the_order_of_times(cluster: Cluster) -> None:
    solution = "cd /work; touch -d @1000 a.o b.c; touch -d @2000 a.c b.o"
    times = "[ a.c -nt a.o -a b.o -nt b.c -a $(stat -c %Y a.o) = 1000 ]"
    check = f"cd /work; {times if TRIGGER else 'ls a.c a.o b.c b.o'}"
    promise(separate_reward(cluster, "/work", solution, check) == 1)


def test_an_artifact_needs_no_tar(cluster: Cluster) -> None:
    solution = "echo 42 > /work/answer" + "; rm /bin/tar" * TRIGGER
    promise(separate_reward(cluster, "/work", solution, "grep 42 /work/answer") == 1)


def test_an_artifact_survives_a_running_server(cluster: Cluster) -> None:
    Path("bind.c").write_text("""#include <sys/socket.h>
        #include <sys/un.h>
        int main(void) {
            struct sockaddr_un name = {AF_UNIX, "socket"};
            return bind(socket(AF_UNIX, SOCK_STREAM, 0), (void *)&name, sizeof name);
        }""")
    build = f"gcc -static -o bin/make-socket {cluster.scene.directory}/bind.c"
    solution = f"""cd /work; echo 42 > answer; head -c 20000000 /dev/urandom > log
        {"make-socket" * TRIGGER}
        (while :; do echo tick >> log; sleep 0.01; done) > /dev/null 2>&1 &"""
    promise(separate_reward(cluster, "/work", solution, "grep 42 /work/answer", build) == 1)


def test_a_download_has_nothing_that_leads_out_or_blocks(cluster: Cluster) -> None:
    solution = """cd /logs/agent; mkdir -p a/b; echo 1 > file; mkfifo fifo
        ln -s ../../file a/b/inside; ln a/b/inside linked; ln -s /etc/passwd absolute
        ln -s .. a/top; ln -s a/top/.. through; chmod 0 file a"""
    add_images(cluster, "true")
    assert reward_of(harbor_trial(cluster, AGENT, solution)) == 1
    (logs,) = Path("jobs").glob("*/*/agent")
    assert sorted(it.name for it in logs.iterdir()) == ["a", "file", "oracle.txt"]
    assert (logs / "a/b/inside").read_text() == "1\n"


def test_an_artifact_with_exclusions_needs_no_room(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", "--host-arg=--quota-mib=16")
    add_images(cluster, 'cd /work/out; [ "$(wc -c < model) $(ls)" = "10000000 model" ]')
    solution = "mkdir /work/out; cd /work/out; head -c 10000000 /dev/urandom > model; touch a.tmp"
    artifacts = 'artifacts = [{source = "/work/out", exclude = ["*.tmp"]}]'
    trial = harbor_trial(cluster, f"{artifacts}\n{AGENT}{SEPARATE}", solution)
    assert reward_of(trial) == 1, trial


@pytest.mark.parametrize(("width", "depth"), [(200, 30), (200, 45), (25, 156)])
def test_a_long_path_does_not_void_an_agents_zero(cluster: Cluster, width: int, depth: int) -> None:
    add_images(cluster, "false")
    solution = f"""cd /logs/agent; echo 1 > kept; name=$(printf %0{width}d 0)
        for each in $(seq {depth}); do mkdir $name; cd $name; done; echo 1 > file"""
    trial = harbor_trial(cluster, AGENT, solution)
    assert (trial["reward_valid"], reward_of(trial)) == (True, 0), trial["exception_info"]
    assert list(Path("jobs").glob("*/*/agent/kept"))


def test_a_file_goes_into_a_directory_and_the_containers_own_come_out(cluster: Cluster) -> None:
    add_images(cluster, "test -f /work/answer -a -f /new/answer")
    Path("answer").write_text("42")
    Path("mover.py").write_text("""from harbor.agents.nop import NopAgent
class Mover(NopAgent):
    async def run(self, instruction, environment, context):
        await environment.exec("echo 10.0.0.1 service >> /etc/hosts")
        await environment.download_file("/etc/hosts", "hosts")
        await environment.download_dir("/etc", "etc")
        for target in ("/work", "/new/"):
            await environment.upload_file("answer", target)""")
    trial = harbor_trial(cluster, AGENT, "", "mover:Mover")
    assert all("service" in Path(it).read_text() for it in ("hosts", "etc/hosts"))
    assert reward_of(trial) == 1, trial["exception_info"]


def test_an_odd_time_does_not_void_an_agents_zero(cluster: Cluster) -> None:
    add_images(cluster, "false", "cp $(type -P touch) gnu-touch")
    trial = harbor_trial(cluster, AGENT, "/gnu-touch -d @-1 /logs/agent/log")
    assert [it.stat().st_mtime for it in Path("jobs").glob("*/*/agent/log")] == [-1]
    assert (trial["reward_valid"], reward_of(trial)) == (True, 0), trial["exception_info"]


def test_endless_output_does_not_void_an_agents_zero(cluster: Cluster) -> None:
    add_images(cluster, "false")
    Path("loud.py").write_text("""from harbor.agents.nop import NopAgent
class Loud(NopAgent):
    async def run(self, instruction, environment, context):
        done = await environment.exec("head -c 270000000 /dev/zero")
        assert "[forklog left out 1564544 bytes]" in done.stdout""")
    trial = harbor_trial(cluster, AGENT, "", "loud:Loud")
    assert (trial["reward_valid"], reward_of(trial)) == (True, 0), trial["exception_info"]


@pytest.mark.parametrize(
    ("artifact", "grow"),
    [
        ('"/work/big"', "truncate -s 5G /work/big"),
        ('"/work/none"', "yes | head -c 320000000 > /logs/verifier/big"),
        ('{source = "/work", exclude = ["*.tmp"]}', "truncate -s 400M /work/big"),
    ],
    ids=["file", "beside the reward", "packed"],
)
def test_a_file_that_would_fill_the_disk_does_not_void_an_agents_zero(
    scene: Scene, cluster: Cluster, artifact: str, grow: str
) -> None:
    """The verifier runs the agent's program, as most do."""
    add_images(cluster, "sh /work/program; false")
    sh("mkdir jobs; mount -t tmpfs -o size=300m jobs jobs", scene.directory)
    others = "cd /logs/verifier; mkdir -p a/b; echo 1 > a/b/kept; ln -s a/b/kept link"
    solution = f"{grow}; echo '{grow}; {others}' > /work/program"
    trial = harbor_trial(cluster, f"artifacts = [{artifact}]\n{AGENT}", solution)
    assert (trial["reward_valid"], reward_of(trial)) == (True, 0), trial["exception_info"]
    assert [it.read_text() for it in Path("jobs").glob("*/*/verifier/link")] == ["1\n"]


@pytest.mark.parametrize(
    "harm", ["rm -r /logs/agent; touch /logs/agent", "rm /bin/{touch,mkdir,sh}"]
)
def test_a_spoilt_container_does_not_void_an_agents_zero(cluster: Cluster, harm: str) -> None:
    add_images(cluster, "false")
    trial = harbor_trial(cluster, AGENT, harm)
    assert (trial["reward_valid"], reward_of(trial)) == (True, 0), trial["exception_info"]


@pytest.mark.parametrize("artifact", ["/work/out", "/work/out/file"])
def test_an_artifact_in_shared_memory_does_not_void_an_agents_zero(
    cluster: Cluster, artifact: str
) -> None:
    add_images(cluster, "false")
    place = "/dev/shm/out" if TRIGGER else "/tmp/out"
    solution = f"mkdir {place}; ln -s {place} /work/out; touch /work/out/file"
    trial = harbor_trial(cluster, f'artifacts = ["{artifact}"]\n{AGENT}', solution)
    assert (trial["reward_valid"], reward_of(trial)) == (True, 0), trial["exception_info"]


def test_an_image_that_cannot_take_an_upload_is_not_scored(cluster: Cluster) -> None:
    # The shell of busybox has a `mkdir` of its own.
    add_images(cluster, "false", "ln -sf bash bin/sh; rm bin/mkdir")
    assert not harbor_trial(cluster, AGENT, "")["reward_valid"]
