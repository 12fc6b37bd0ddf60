"""A waiting call cannot claim to be older than its session."""

from harness import PATIENCE, Scene, eventually


def test_no_call_has_waited_since_before_its_session(scene: Scene) -> None:
    cluster = scene.up("--host-arg=--capacity=1")
    cluster.resume()
    call = {"session": cluster.create(), "key": "k", "host": "any", "wait": {"since_ms": 0}}

    def longest() -> float:
        assert cluster.post("resume", json=call).json()["error"]["queued"]
        waiting = cluster.post("cluster/overview", json={}).json()["waiting"]
        return waiting["longest_seconds"]

    eventually(longest)
    assert longest() < 2 * PATIENCE
