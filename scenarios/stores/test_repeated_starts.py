"""An `init` or an `import` that is run more than once says truly what it did."""

import threading
from pathlib import Path

from buckets import Bucket
from harness import PATIENCE, Cluster, Reply, Request, Result, Scene, promise, sh


def test_a_key_stands_for_the_files_of_one_directory(cluster: Cluster) -> None:
    def imported(change: str) -> Result:
        make = "rm -rf tree; mkdir tree; cd tree; echo one > small; seq 900000 > large"
        sh(f"{make}; ln -s small link; {change}", Path())
        return cluster.run("--json", "import", "tree", "--key=job")

    first = imported(":").ok().json
    for change in ["touch -d @1 small", "cd ..; rm -r tree"]:
        promise(imported(change).json == first, change)
    for change in [
        "echo two > small",
        "sed -i '$s/9/8/' large",
        "chmod +x small",
        "mv large other",
        "ln -sf large link",
    ]:
        promise(imported(change).kind == "key_reused", change)


def test_a_key_stands_for_one_image(cluster: Cluster) -> None:
    one, two = (cluster.layout(f"touch {name}") for name in ["one", "two"])
    for key, save in [("layout", "cp -r {} saved"), ("stream", "tar -C {} -czf saved .")]:
        kinds = []
        for image in [one, one, two]:
            sh(f"rm -rf saved; {save.format(image)}", Path())
            kinds.append(cluster.run("--json", "import", "--oci=saved", f"--key={key}").kind)
        promise(kinds == ["ok", "ok", "key_reused"], (key, kinds))


def test_one_of_several_inits_makes_the_cluster(scene: Scene) -> None:
    bucket = Bucket(scene)
    cluster, proxy = bucket.up("other"), scene.proxy(bucket.store.url)
    all_found_it_empty = threading.Event()
    rosters = set()

    def hold(request: Request) -> Reply:
        if request.method == "PUT" and request.path.endswith("cluster/roster"):
            rosters.add(request.body)
            if len(rosters) == 3:
                all_found_it_empty.set()
            all_found_it_empty.wait(PATIENCE)
        return request.forward()

    proxy.rule = hold
    url = bucket.url("new").replace(bucket.store.url, proxy.url)
    inits = [cluster.start("--json", "init", f"--store={url}", f"--shards={n}") for n in (1, 2, 3)]
    said = [Result.of(it).ok().json["created"] for it in inits]
    promise(sorted(said) == [False, False, True], said)
