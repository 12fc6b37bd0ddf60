"""Harbor's round trip of an agent's logs changes nothing that Docker's mount would not."""

from pathlib import Path

import pytest

from harness import Cluster, promise, sh
from harness.labs import harbor_trial, reward_of, verifier, with_programs

AGENT = '''from harbor.agents.nop import NopAgent
class Serving(NopAgent):
    async def run(self, instruction, environment, context):
        serve = "while read -r it; do echo served $it; done"
        await environment.exec(f"""echo old | tee /logs/agent/edited; mkfifo /requests
            setsid sh -c '{serve}' <> /requests >> /logs/agent/server.log 2>&1 &""")
    def populate_context_post_run(self, context):
        (self.logs_dir / "made").mkdir()
        for name in ("edited", "made/here"):
            (self.logs_dir / name).write_text("new")'''
CHECK = """echo ping > /requests; cd /logs/agent
for _ in $(seq 100); do grep -q ping server.log || sleep 0.1; done
grep 'served ping' server.log && grep -x new edited && grep -x new made/here"""


@pytest.mark.parametrize("flags", [[], ["--agent-exclude-logs=*.tmp"]])
@pytest.mark.usefixtures("ahead_of_others")
def test_a_service_goes_on_writing_to_its_log(cluster: Cluster, flags: list[str]) -> None:
    cluster.image(with_programs("bash", "tar", "find"), "--name=agent")
    sh(f"mkdir task; cd task; {verifier(CHECK)}", Path())
    Path("serving.py").write_text(AGENT)
    settings = '[environment]\ndocker_image = "agent"\nnetwork_mode = "no-network"\n'
    trial = harbor_trial(cluster, settings, "", "serving:Serving", *flags)
    assert trial["verifier_result"], trial
    promise(reward_of(trial) == 1)
