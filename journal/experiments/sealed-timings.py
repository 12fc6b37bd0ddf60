"""Times open and sealed sessions alternately, as their caller sees them, on the `s3` profile.

It needs root, runc, and Debian's postgresql-15, sqlite3 and busybox-static. Run it from `python/tests`.
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, ".")
from images import busybox_layer, write_image
from rig import running, sh

BIN = "/usr/lib/postgresql/15/bin"
FILL = f"""cp -a --parents {BIN} {BIN}/../lib/*.so /usr/share/postgresql /usr/share/zoneinfo .
    for it in $(ldd {BIN}/postgres {BIN}/initdb /usr/bin/sqlite3 | grep -o '\\s/[^ ]*' | sort -u); do
        cp -L --parents $it .
    done
    cp /usr/bin/sqlite3 bin; chmod -R a+rX .; mkdir -m 700 pg; chown 1000:1000 pg; tar cf ../layer.tar ."""
INSERTS = "create table t(x);" + "insert into t values(1);" * 100
EDIT = "date +%s%N > /work/file"


def timed(work):
    began = time.monotonic()
    work()
    return time.monotonic() - began


def cases(workspace):
    def run(script, **options):
        workspace.exec("sh", "-ec", script, **options).check_returncode()

    def median_ms(work):
        return round(1e3 * statistics.median(timed(work) for _ in range(21)))

    run(f"{BIN}/postgres -V; sqlite3 -version")
    yield "100 SQLite commits, s", round(timed(lambda: run(f"sqlite3 /work/db '{INSERTS}'")), 2)
    yield "command, ms", median_ms(lambda: run(EDIT))
    yield "command and sync, ms", median_ms(lambda: (run(EDIT), workspace.sync()))
    yield "command with sync=True, ms", median_ms(lambda: run(EDIT, sync=True))
    start = f"{BIN}/pg_ctl -s -w -t 300 -D /pg -l /tmp/log -o '-k /tmp' start"
    yield "PostgreSQL's start after a fork, s", round(timed(lambda: run(start, user="ann")), 2)


with tempfile.TemporaryDirectory() as name, running("--runtime=runc", "--servers=1") as cluster:
    top, figures = Path(name), {}
    layer = busybox_layer(top)
    sh(FILL, top / "root")
    layout = write_image(top / "layout", [layer], {"Env": ["PATH=/bin", "LC_ALL=C"]})
    cluster.cli("import", "--oci", layout, "--name=image")
    with cluster.client() as client:
        parent = client.resume(client.create("image", sealed=True))
        # The forks find a database that was running, as an agent's would have been.
        script = f"{BIN}/initdb -N -A trust -D /pg; {BIN}/pg_ctl -w -D /pg -l /tmp/log -o '-k /tmp' start"
        parent.exec("sh", "-ec", f"{script}; rm /pg/postmaster.pid /tmp/.s.*", user="ann").check_returncode()
        at = parent.pause()
        cluster.cli("cluster", "faults", "--profile=s3")
        for sealed in [False, True] * 3:
            (child,) = client.fork(at, sealed=sealed).children
            with client.resume(child, host=parent.host) as workspace:
                for case, figure in cases(workspace):
                    figures.setdefault((case, "sealed" if sealed else "open"), []).append(figure)
    for case, found in sorted(figures.items()):
        print(*case, found, sep=" | ")
