"""What `--preset code` says of zones, and what they cost it."""

import os
from pathlib import Path

from harness import TRIGGER, Cluster, promise, sh

from .test_merge_limits import work


def test_lost_lists_a_removed_scratch_file(cluster: Cluster) -> None:
    path = "tmp/dataset" if TRIGGER else "repo/ignored/dataset"
    script = "mkdir -p tmp repo/ignored; cd repo; git init -q; echo ignored > .gitignore; cd .."
    target = cluster.create(cluster.image(script))
    work(cluster, target, f"echo rows > {path}")
    (source,) = cluster.call("fork", target)["children"]
    work(cluster, source, f"rm {path}")
    work(cluster, target, "touch repo/code")
    answer = cluster.call("merge", source, "--into", target, "--preset=code")
    is_listed = any(Path(path).is_relative_to(it["path"]) for it in answer.get("lost", []))
    promise(is_listed or cluster.run("cat", target, path).code == 0, answer)


def test_merges_among_peers_stay_cheap(cluster: Cluster) -> None:
    stat = Path(f"/proc/{cluster.pid('server-0')}/stat")

    def cpu_seconds() -> float:
        times = stat.read_text().rpartition(")")[2].split()[11:13]
        return sum(map(int, times)) / os.sysconf("SC_CLK_TCK")

    script = "mkdir -p tmp opt repo; cd repo; git init -q; echo '*.log' > .gitignore; cd .."
    peers = cluster.call("fork", cluster.create(cluster.image(script)), "-n6")["children"]
    ending, place = ("log", "tmp") if TRIGGER else ("txt", "opt")
    for turn in range(8):
        checkpoints = {}
        for peer in peers:
            mount, name = cluster.resume(peer), f"{peer}-{turn}"
            sh(f"echo x | tee repo/{name}.c repo/{name}.{ending} {place}/{name}", mount.path)
            checkpoints[peer] = f"{peer}@{cluster.call('pause', mount.lease)['position']}"
        for target in peers:
            for source in (at for peer, at in checkpoints.items() if peer != target):
                before = cpu_seconds()
                cluster.call("merge", source, "--into", target, "--preset=code")
                promise(cpu_seconds() - before < 1, f"in round {turn}")
