"""Two handles of one command."""

from harness import Cluster, promise


def test_handles_that_write_in_turn_lose_no_input(cluster: Cluster) -> None:
    with cluster.client() as client, client.resume(cluster.create(cluster.image())) as workspace:
        first = workspace.start("cat", key="shared")
        first.write(b"one\n")
        workspace.start("cat", key="shared").write(b"two\n")
        first.write(b"three\n", close=True)
        output = first.wait().stdout
    promise(output == b"one\ntwo\nthree\n", output)
