"""Artifacts and output leave a Harbor trial as they would under Docker."""

from pathlib import Path

from harness import TRIGGER, Cluster, Scene, known_issue, promise, sh
from harness.labs import harbor_trial, reward_of, verifier, with_programs

TOOLS = with_programs("bash", "tar")
AGENT = '[environment]\ndocker_image = "agent"\nnetwork_mode = "no-network"\n'
SEPARATE = """[verifier]\nenvironment_mode = "separate"
[verifier.environment]\ndocker_image = "verifier"\nnetwork_mode = "no-network"\n"""


def add_images(cluster: Cluster, check: str, script: str = "") -> None:
    cluster.image(TOOLS + script, "--name=agent")
    cluster.image(TOOLS + verifier(check), "--name=verifier")
    sh(f"mkdir task; cd task; {verifier(check)}", Path())


@known_issue(
    harm="security",
    text="Harbor downloads a file artifact through a symlink with root's rights, so an unprivileged"
    " agent can hand a root-only file to the verifier.",
)
def test_an_artifact_is_not_read_through_the_agents_link(cluster: Cluster) -> None:
    add_images(cluster, "grep -x 42 /tmp/answer", "echo 42 > secret; chmod 600 secret")
    settings = f'artifacts = ["/tmp/answer"]\n[agent]\nuser = "ann"\n{AGENT}{SEPARATE}'
    trial = harbor_trial(
        cluster, settings, f"{'ln -s' if TRIGGER else 'cp'} /secret /tmp/answer; :"
    )
    assert trial["agent_execution"], trial
    promise(reward_of(trial) != 1)


@known_issue(
    harm="wrong answer",
    text="Harbor packs an artifact directory inside the workspace, so one that takes over half of"
    " the free quota is lost and the reward is 0.",
)
def test_an_artifact_needs_no_room_in_the_workspace(scene: Scene) -> None:
    cluster = scene.up("--runtime=runc", f"--host-arg=--quota-mib={16 if TRIGGER else 64}")
    add_images(cluster, '[ "$(wc -c < /work/out/model)" = 10000000 ]')
    solution = "mkdir /work/out; head -c 10000000 /dev/urandom > /work/out/model"
    trial = harbor_trial(cluster, f'artifacts = ["/work/out"]\n{AGENT}{SEPARATE}', solution)
    assert trial["agent_execution"], trial
    promise(reward_of(trial) != 0)


@known_issue(
    harm="wrong answer",
    text="Harbor's `exec` cuts the middle out of over 16 MiB of output, with no error.",
)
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
