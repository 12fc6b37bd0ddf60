"""A trial's fork drops no change to an unsaved place without a word."""

from pathlib import Path

from adapters.test_calls_beside_merges import REFUSAL
from adapters.test_search_in_trials import HELPERS, SERVICE
from harness import TRIGGER, Cluster, known_issue, promise
from harness.labs import INSPECT, in_lab


@known_issue(
    harm="wrong answer",
    text="A trial's `fork`, `merge` and `restore` silently drop an agent's change to a file that"
    " the entrypoint made in an unsaved place, such as `/dev/shm`, if its size stays the same.",
)
def test_an_edit_of_the_same_size_is_lost_only_with_consent(cluster: Cluster) -> None:
    entrypoint = ["sh", "-c", 'echo old > /dev/shm/state; exec "$@"', "sh"]
    health = {"Test": ["CMD", "test", "-s", "/dev/shm/state"], "Retries": 20}
    cluster.image("", "--name=task", Entrypoint=entrypoint, Healthcheck=health)
    Path("compose.yaml").write_text(SERVICE)
    program = f"""
        async def work(state):
            await sh(own(), "echo {"new" if TRIGGER else "longer"} > /dev/shm/state")
            answer.append(await refusal(own().fork(1, entrypoint=True)))
        run(work)"""
    refused, error = in_lab(cluster, INSPECT, HELPERS, REFUSAL, program)
    assert not error
    promise("/dev/shm" in str(refused), refused)
