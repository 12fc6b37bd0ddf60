"""SWE-ReX's own server and client work through forklog."""

from pathlib import Path

import pytest

from harness import Cluster, promise
from harness.labs import PYTHON, in_lab, with_programs

# It copies its own interpreter, and the packages that the server needs, into an image's root.
INSTALL = """
import shutil, sys, sysconfig
import anyio, h11, swerex.server, uvicorn
from pathlib import Path

standard, added = (Path(sysconfig.get_path(it)) for it in ("stdlib", "purelib"))
target = Path("lib", standard.name)
unused = ("site-packages", "test", "config-*", "ensurepip", "idlelib", "lib2to3", "*tkinter*")
shutil.copytree(standard, target, ignore=shutil.ignore_patterns(*unused, "*.opt-?.pyc"))
for name in {it.partition(".")[0] for it in sys.modules}:
    if (added / name).is_dir():
        shutil.copytree(added / name, target / name)
    elif (added / f"{name}.py").exists():
        shutil.copy(added / f"{name}.py", target)
for described in added.glob("*.dist-info/METADATA"):
    (target / described.parent.name).mkdir()
    shutil.copy(described, target / described.parent.name)
shutil.copy(sys.executable, "bin/python3")
print(Path(sys.executable).resolve(), *filter(None, (
    getattr(it, "__file__", None) for it in sys.modules.values() if ".so'" in repr(it))))
"""
SERVER = """
ldd $({python} {install}) | grep -o '=> /[^ ]*' | cut -c4- | sort -u | xargs -n1 cp -L -t lib
printf '#!/bin/python3\\nimport swerex.server\\nswerex.server.main()\\n' > bin/swerex-remote
chmod +x bin/swerex-remote"""


def add_image(cluster: Cluster) -> None:
    Path("install.py").write_text(INSTALL)
    script = SERVER.format(python=PYTHON, install=Path("install.py").absolute())
    cluster.image(
        with_programs("bash") + "mkdir -p usr/bin; ln -s /bin/env usr/bin" + script,
        "--name=task",
        Env=["PATH=/bin", "PYTHONHOME=/"],
    )


@pytest.mark.usefixtures("ahead_of_others")
def test_a_shell_keeps_its_state_and_a_lost_lease_is_raised(cluster: Cluster) -> None:
    add_image(cluster)
    cluster.image("", "--name=bare")
    program = """
        import forklog
        from asyncio import run
        from forklog.swe_rex import ForklogDeployment
        from swerex.runtime.abstract import *

        # As in SWE-agent, each call has an event loop of its own.
        deployment = ForklogDeployment("task", env={"WORD": "hi"}, network="none")
        run(deployment.start())
        runtime = deployment.runtime
        run(runtime.create_session(CreateBashSessionRequest(startup_timeout=120)))
        run(runtime.upload(UploadRequest(source_path="lab.py", target_path="/tmp/up/lab.py")))
        # SWE-ReX would give a shell only a second to tell its exit code.
        for command in "cd /tmp/up; kept=$WORD", "echo $kept * > /said":
            run(runtime.run_in_session(BashAction(command=command, check="ignore")))
        waiting = "until [ -s /said ]; do sleep 0.1; done; exit 7"
        done = run(runtime.execute(Command(command=waiting, shell=True)))
        answer = [done.exit_code, run(runtime.read_file(ReadFileRequest(path="/said"))).content]
        with forklog.Client() as client:
            (listed,) = client.sessions()
            answer.append(client.show(listed.session).startup)
            client.pause(listed.holder.lease)
        try:
            run(runtime.execute(Command(command=["true"])))
        except forklog.Fenced:
            answer.append("fenced")
        run(deployment.stop())
        try:
            run(ForklogDeployment("bare", network="none").start())
        except RuntimeError as failure:
            answer.append("python3: not found" in str(failure))"""
    answer = in_lab(cluster, program)
    promise(answer == [7, "hi lab.py\n", None, "fenced", True], answer)
    promise(not cluster.call("list")["sessions"])


def test_forklog_is_blamed_for_its_own_failures_and_no_others(cluster: Cluster) -> None:
    add_image(cluster)
    program = """
        import asyncio, forklog, os, subprocess
        from asyncio import run
        from forklog.swe_rex import ForklogDeployment
        from swerex.runtime.abstract import *

        def tell(verb):
            subprocess.check_output([os.environ["FORKLOG_BIN"], "cluster", verb, "server-0"])

        async def ended_by_its_agent(runtime):
            await runtime.execute(Command(command="kill $PPID", shell=True))
            for _ in range(200):
                await asyncio.sleep(0.1)
                await runtime.execute(Command(command=["true"]))

        async def refused_between_calls(runtime):
            class Refusing:
                async def call_unnoticed(self, *_):
                    raise forklog.Denied("the token has expired")
            runtime.forward._servers = Refusing()
            while not runtime.forward._running.done():
                await asyncio.sleep(0.1)
            await runtime.execute(Command(command=["true"]))

        async def asked_in_an_outage(runtime):
            tell("freeze")
            asyncio.get_running_loop().call_later(7, tell, "thaw")
            try:
                await runtime.is_alive(timeout=5)
            finally:
                await asyncio.sleep(3)

        answer = {}
        for case in ended_by_its_agent, refused_between_calls, asked_in_an_outage:
            deployment = ForklogDeployment("task", network="none")
            run(deployment.start())
            answer[case.__name__] = None
            for call in case(deployment.runtime), deployment.is_alive(), deployment.stop():
                try:
                    run(call)
                except Exception as failure:
                    is_ours = isinstance(failure, forklog.ForklogError)
                    answer[case.__name__] = answer[case.__name__] or is_ours"""
    answer = in_lab(cluster, program)
    promise(list(answer.values()) == [False, True, True], answer)
