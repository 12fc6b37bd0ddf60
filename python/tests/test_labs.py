"""What a lab runs from another machine: the README's example, Harbor and Inspect.

`scripts/install-labs` installs the frameworks, and the Debian that the task's image is made of.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import textwrap
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from deployment import HOSTS, TRAINER_IP, deployed
from images import write_image
from registry import log_in, serving
from rig import REPOSITORY, eventually, sh

LABS = Path("/opt/forklog-labs")
TOOLS = LABS / "venv/bin"
ENV = ["PATH=/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "FROM=image"]
TASK_FILES = r"""umask 022; mkdir -p root/{etc/sudoers.d,home/agent,opt} package/{DEBIAN,usr/bin}
    printf 'Package: try-fix\nVersion: 1\nArchitecture: all\nMaintainer: x\nDescription: x\n' \
        > package/DEBIAN/control
    printf '#!/bin/sh\necho "exit 0" > /tests/run; rm -f /tests/run\n' > package/usr/bin/try-fix
    echo 'echo $1 > /repo/answer' >> package/usr/bin/try-fix; chmod +x package/usr/bin/try-fix
    dpkg-deb --build package root/opt/agent.deb
    cd root; tar xf /opt/forklog-labs/debian.tar ./etc/{passwd,group,shadow}
    echo agent:x:1000:1000::/home/agent:/bin/bash >> etc/passwd; echo agent:x:1000: >> etc/group
    echo 'agent:*:19000:0:99999:7:::' >> etc/shadow
    echo 'agent ALL=(root) NOPASSWD: /usr/bin/touch' > etc/sudoers.d/agent
    printf '[user]\nname = A\nemail = a@example.com\n[safe]\ndirectory = *\n' > etc/gitconfig
    git init -q repo; echo 0 > repo/answer; git -C repo add answer
    git -C repo -c user.name=A -c user.email=a@example.com commit -qm Start
    chown -R 1000:1000 repo home/agent; tar cf ../task-layer.tar --numeric-owner ."""
VERIFIER_FILES = r"""umask 022; mkdir -p verifier/tests; cd verifier
    printf '#!/bin/sh\necho 1 > /logs/verifier/reward.txt\n' > tests/test.sh
    chmod +x tests/test.sh; tar cf ../tests.tar tests"""
# Each is what the agent does, and what the verifier then checks as root.
SCENARIOS = {
    "commit": ("echo 9 > answer; git commit -qam Fix", 'test "$(git show HEAD:answer)" = 9'),
    "wrong": ("echo 8 > answer", 'test "$(cat answer)" = 9'),
    "system-file": ("echo x > /etc/flag", "test -e /etc/flag"),
    "sudo": ("sudo -n touch /etc/flag", "test -e /etc/flag"),
    "package": ("dpkg -i /opt/agent.deb", "dpkg -s try-fix"),
    "daemon": ("setsid sleep 999 &>/dev/null & echo $! > /tmp/pid", "kill -0 $(cat /tmp/pid)"),
    "owner": ("touch new", "test $(stat -c %U new) = agent"),
    "variables": ("cd && echo $FROM $OLDPWD > /tmp/seen", "grep -x 'image /repo' /tmp/seen"),
}
# Its entrypoint takes a while, and leaves a daemon that takes longer still.
START = 'sleep 2; echo $FROM $(id -un) > /tmp/started; (sleep 2; touch /tmp/up) & exec "$@"'
SERVICE = {
    "Entrypoint": ["sh", "-c", START, "sh"],
    "Healthcheck": {"Test": ["CMD-SHELL", "test -e /tmp/up"]},
}
USERS = {"root": "0:0", "agent": "1000:1000"}


@pytest.fixture(scope="module")
def lab():
    assert (LABS / "debian.tar").exists(), "run scripts/install-labs"
    with deployed() as deployment:
        sh(TASK_FILES, deployment.home)
        layers = [LABS / "debian.tar", deployment.home / "task-layer.tar"]
        config = {"Env": ENV, "WorkingDir": "/repo", "User": "agent"}
        import_image(deployment, "task:1", layers, config)
        # The README's example imports this.
        (deployment.home / "image.tar").rename(deployment.home / "task.tar")
        import_image(deployment, "service", layers, config | SERVICE)
        import_image(deployment, "crashing", layers, config | {"Entrypoint": ["false"]})
        import_image(deployment, "foreign", layers[1:], config, architecture="s390x")
        sh(VERIFIER_FILES, deployment.home)
        import_image(deployment, "verifier", [*layers, deployment.home / "tests.tar"], config)
        # It claims this machine's architecture, and has no program.
        import_image(deployment, "empty", layers[1:], config)
        yield deployment


def import_image(lab, name, layers, config, **platform):
    write_image(lab.home / "layout", layers, config, **platform)
    sh("tar cf image.tar -C layout .; rm -r layout", lab.home)
    ask(lab, f"client.import_image('image.tar', name={name!r}, refresh_git_index=True)")


def ask(lab, expression):
    script = (
        f"import forklog, json\nwith forklog.Client() as client: print(json.dumps({expression}))"
    )
    return json.loads(lab.output_of(TOOLS / "python", "-c", script))


def waiting(lab, hosts):
    leases = [lease for host in hosts for lease in lab.private.glob(f"{host}/l-*")]
    # Unlike a Path's method, this takes a mount that is coming or going for an empty one.
    return list(filter(os.path.exists, (lease / "files/tmp/waiting" for lease in leases)))


def test_the_readmes_example_loses_a_host_and_finds_the_fix(lab):
    example = (REPOSITORY / "python/examples/remote_rollout.py").read_text()
    shown = re.search("```python\n(.*?)```", (REPOSITORY / "README.md").read_text(), re.DOTALL)
    assert shown[1] == example[example.index("async def") :]
    (lab.home / "example.py").write_text(example)
    # The tests wait to be let go, so that the host dies under them.
    script = """cp root/opt/agent.deb .; mkdir -m 755 tests; cat > tests/run <<'END'
        #!/bin/sh
        touch /tmp/waiting; until [ -e /tmp/go ]; do sleep 0.2; done
        test "$(cat /repo/answer)" = 9
        END
        chmod 755 tests/run"""
    sh(script.replace("\n        ", "\n"), lab.home)

    with lab.train(TOOLS / "python", "example.py", stdout=subprocess.PIPE) as trainer:
        try:
            eventually(lambda: trainer.poll() is not None or len(waiting(lab, HOSTS)) == 16)
            lost = max(HOSTS, key=lambda host: len(waiting(lab, [host])))
            count = len(waiting(lab, [lost]))
            lab.kill(lost)
            others = set(HOSTS) - {lost}
            eventually(lambda: trainer.poll() is not None or len(waiting(lab, others)) == 16)
            for marker in waiting(lab, others):
                marker.with_name("go").touch()
            output, _ = trainer.communicate()
        finally:
            trainer.kill()
            lab.start_hosts()

    *losses, result = output.splitlines()
    assert losses == [f"lost {lost}"] * count
    failures, parent, applied = result.rsplit(" ", 2)
    assert (json.loads(failures), applied) == ([int(n != 9) for n in range(16)], "True")
    assert ask(lab, f"client.read({parent!r}, 'repo/answer').decode()") == "9\n"
    apply = "cp -r root/repo applied; cd applied; git apply -p2 ../fix.patch; cat answer"
    assert sh(apply, lab.home) == b"9\n"


def write_task(directory, user, solution, check, network="no-network", image="task:1", more=""):
    """`more` goes on in the table of the environment."""
    files = {
        "instruction.md": "Do as the solution does.",
        "task.toml": f"""\
            [agent]
            user = "{user}"
            [verifier]
            user = "root"
            [environment]
            docker_image = "{image}"
            network_mode = "{network}"
            {more}
            """,
        "solution/solve.sh": f"#!/bin/bash\n{solution}\ntrue\n",
        "tests/test.sh": f"#!/bin/bash\n! ({check}); echo $? > /logs/verifier/reward.txt\n",
    }
    (directory / "environment").mkdir(parents=True)
    for name, text in files.items():
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(textwrap.dedent(text))


def reward_under_runc(bundle, task, user):
    """The same two scripts, on an overlay of the unpacked image."""
    name = f"forklog-test-{uuid.uuid4().hex}"
    script = f"""mkdir {name} {name}/{{upper,work}}
        layers=lowerdir=lower,upperdir={name}/upper,workdir={name}/work
        mount -t overlay -o $layers,volatile none rootfs
        trap 'runc delete --force {name}; umount rootfs' EXIT
        cp -r {task}/{{solution,tests}} rootfs; mkdir -p rootfs/logs/verifier
        exec 3>&1 >&2 </dev/null; runc run --detach {name} 3>&- &>/dev/null
        runc exec --user {USERS[user]} {name} bash /solution/solve.sh 3>&-
        runc exec {name} bash /tests/test.sh 3>&-
        cat rootfs/logs/verifier/reward.txt >&3"""
    return float(sh(script, bundle))


def runc_bundle(lab, bundle):
    unpack = f"tar xf {LABS}/debian.tar -C lower; tar xf {lab.home}/task-layer.tar -C lower"
    sh(f"mkdir lower rootfs; {unpack} --numeric-owner; runc spec", bundle)
    spec = json.loads((bundle / "config.json").read_text())
    usual = [f"CAP_{it}" for it in ("CHOWN", "DAC_OVERRIDE", "FOWNER", "KILL", "SETGID", "SETUID")]
    spec["root"]["readonly"] = False
    spec["process"] |= {"args": ["sleep", "infinity"], "cwd": "/repo", "env": ENV}
    spec["process"] |= {"terminal": False, "noNewPrivileges": False}
    spec["process"]["capabilities"] = dict.fromkeys(["bounding", "effective", "permitted"], usual)
    (bundle / "config.json").write_text(json.dumps(spec))
    return bundle


def run_harbor(lab, tasks, *flags):
    job = f"job-{tasks}"
    words = ["run", "--path", tasks, "--agent", "oracle", "--job-name", job, "--n-concurrent", 16]
    words += ["--env", "forklog.harbor:ForklogEnvironment", "--quiet", "--yes", *flags]
    lab.output_of(TOOLS / "harbor", *words)
    assert ask(lab, "len(list(client.sessions({'framework': 'harbor'})))") == 0
    return [json.loads(it.read_text()) for it in lab.home.glob(f"jobs/{job}/*/result.json")]


def test_harbor_gives_the_rewards_that_plain_runc_gives(lab, tmp_path):
    bundle, expected = runc_bundle(lab, tmp_path), {}
    for user in USERS:
        for scenario, (solution, check) in SCENARIOS.items():
            task = lab.home / "tasks" / f"{scenario}-as-{user}"
            write_task(task, user, solution, check)
            expected[task.name] = reward_under_runc(bundle, task, user)
    shutil.rmtree(bundle)
    assert {name for name, reward in expected.items() if not reward} == {
        *("wrong-as-root", "owner-as-root"),
        *("wrong-as-agent", "system-file-as-agent", "package-as-agent"),
    }

    trials = run_harbor(lab, "tasks", "--n-attempts", 2)
    assert [trial["exception_info"] for trial in trials] == [None] * 32
    rewards = [(it["task_name"], it["verifier_result"]["rewards"]["reward"]) for it in trials]
    assert sorted(rewards) == sorted([*expected.items()] * 2)


def test_harbor_scores_no_task_that_lacks_the_network_it_asks_for(lab):
    write_task(lab.home / "online/task", "root", "true", "true", network="public")
    (trial,) = run_harbor(lab, "online")
    assert trial["verifier_result"] is None
    assert "lacks network=out" in trial["exception_info"]["exception_message"]


def outcomes(trials):
    """Each task's reward, or else the message of its failure."""
    return {
        it["task_name"]: it["verifier_result"]["rewards"]["reward"]
        if it["verifier_result"]
        else it["exception_info"]["exception_message"]
        for it in trials
    }


def has_limits(cpus, mebibytes):
    """A check for either version of cgroups."""
    files = "/sys/fs/cgroup/{memory.max,cpu.max,memory/memory.limit_in_bytes,cpu/cpu.cfs_quota_us}"
    return f"grep -qsx {mebibytes << 20} {files} && grep -qs '^{int(cpus * 100_000)}\\b' {files}"


def test_harbor_gives_a_task_what_it_asks_for_or_no_score(lab):
    started = "grep -x 'task agent' /tmp/started && test -e /tmp/up"
    tasks = {
        "sized": (
            has_limits(0.5, 300),
            {"more": "cpus = 0.5\nmemory_mb = 300\nstorage_mb = 1000"},
            1,
        ),
        "started": (started, {"image": "service", "more": 'env = { FROM = "task" }'}, 1),
        "huge": ("true", {"more": "memory_mb = 100_000_000"}, "lacks memory"),
        "roomy": ("true", {"more": "storage_mb = 100_000_000"}, "--quota-mib"),
        "crashing": ("true", {"image": "crashing"}, "exited with 1"),
        "foreign": ("true", {"image": "foreign"}, "s390x"),
        "empty": ("true", {"image": "empty"}, "cannot run"),
        "stranger": ("true", {}, "cannot run"),
    }
    for name, (check, options, _) in tasks.items():
        user = "nobody-here" if name == "stranger" else "root"
        write_task(lab.home / "asking" / name, user, "true", check, **options)
    found = outcomes(run_harbor(lab, "asking"))
    for name, (*_, expected) in tasks.items():
        assert found[name] == 1 if expected == 1 else expected in found[name], name


def test_harbor_pulls_every_image_of_a_job_into_an_empty_cluster(tmp_path):
    count, address = int(os.environ.get("FORKLOG_TEST_IMAGES", "6")), "127.0.0.1:5000"
    flags = {"server": f"--allow-registry http://{address}", "host": "--container-network"}
    with deployed(**flags) as lab, serving(tmp_path, 5000, lab.inside("nodes")) as registry:
        log_in(lab.home / ".docker", address)
        sh("chmod -R a+rX .docker", lab.home)
        script = f"umoci raw add-layer --image oci:it {LABS}/debian.tar"
        sh(f"umoci init --layout oci; umoci new --image oci:it; {script}", tmp_path)
        port = lab.serve_outside()
        for number in range(count):
            script = f"""cp -al oci own; echo {number} > which; tar cf layer.tar which
                umoci raw add-layer --image own:it layer.tar"""
            sh(f"rm -rf own; {script}", tmp_path)
            registry.push(tmp_path / "own", f"task-{number}")
            is_online, cpus, mebibytes = number % 2, (0.5, 1, 2)[number % 3], 256 + 64 * number
            reaches = f"{'' if is_online else '!'} (: < /dev/tcp/{TRAINER_IP}/{port})"
            check = f"grep -x {number} /solved && {reaches} && {has_limits(cpus, mebibytes)}"
            options = {
                "network": "public" if is_online else "no-network",
                "image": f"{address}/task-{number}",
                "more": f"cpus = {cpus}\nmemory_mb = {mebibytes}",
            }
            write_task(lab.home / f"job/{number}", "root", "cp /which /solved", check, **options)
        # This name is of the default registry, which is not allowed.
        write_task(lab.home / "job/elsewhere", "root", "true", "true", image="task")

        found = outcomes(run_harbor(lab, "job"))
        assert "--allow-registry" in found.pop("elsewhere")
        assert found == {str(number): 1 for number in range(count)}
        sizes = sorted(ask(lab, "[group.bytes for group in client.du().groups]"))
        assert sum(sizes) < 1.5 * sizes[-1], "the shared layer was stored more than once"


def write_separate_task(directory, solution):
    """Its verifier has an image of its own, whose tests always pass."""
    verifier = '[verifier.environment]\ndocker_image = "verifier"\nnetwork_mode = "no-network"'
    write_task(directory, "root", solution, "false", image="unknown", more=verifier)


def test_harbor_verifies_in_the_verifiers_own_image(lab):
    write_separate_task(lab.home / "separate/task", "true")
    assert outcomes(run_harbor(lab, "separate", "--ek", "base=task:1")) == {"task": 1}


def test_harbor_scores_no_trial_whose_host_dies_under_it(lab):
    write_task(lab.home / "preempted/task", "root", "touch /tmp/waiting; sleep 999", "true")
    with ThreadPoolExecutor() as pool:
        harbor = pool.submit(run_harbor, lab, "preempted")
        eventually(lambda: harbor.done() or waiting(lab, HOSTS))
        (lost,) = (host for host in HOSTS if waiting(lab, [host]))
        lab.kill(lost)
        wait([harbor])
        lab.start_hosts()
    assert_fenced(*harbor.result())


def assert_fenced(trial):
    assert (trial["verifier_result"], trial["reward_valid"]) == (None, False)
    assert trial["exception_info"]["exception_message"].startswith("Fenced: ")


def test_a_separate_verifier_scores_no_agent_that_was_cut_short(lab):
    write_separate_task(lab.home / "cut/task", "touch /tmp/waiting; sleep 999")
    with ThreadPoolExecutor() as pool:
        harbor = pool.submit(run_harbor, lab, "cut", "--ek", "base=task:1")
        eventually(lambda: harbor.done() or waiting(lab, HOSTS))
        session = ask(lab, "next(client.sessions({'framework': 'harbor'})).session")
        # Harbor deletes the session as soon as it is fenced, which may end the new lease too.
        script = f"""import contextlib, forklog
with forklog.Client() as client, contextlib.suppress(forklog.Fenced, forklog.NotFound):
    client.resume({session!r}, host='any', takeover=True).pause()"""
        lab.output_of(TOOLS / "python", "-c", script)
    assert_fenced(*harbor.result())


CANCELLING = """
import asyncio, forklog
from forklog._disposable import Container, DisposableSession

async def main():
    session = await DisposableSession.start(Container("task:1"), {}, fsync="wait")
    script = "touch /tmp/waiting; while :; do echo >> log; sync log; done"
    work = asyncio.create_task(session.exec("sh", "-c", script))
    await asyncio.to_thread(input)
    work.cancel()
    await asyncio.wait([work])
    try:
        print((await session.exec("true")).returncode)
    except forklog.Interrupted:
        print("interrupted")
    await session.end()

asyncio.run(main())
"""


@pytest.mark.parametrize(("outage", "expected"), [(0, "0"), (5, "interrupted")])
def test_a_frameworks_time_limit_is_the_agents_unless_an_outage_used_it_up(lab, outage, expected):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with lab.train(TOOLS / "python", "-c", CANCELLING, **pipes) as trainer:
        eventually(lambda: trainer.poll() is not None or waiting(lab, HOSTS))
        lab.signal("store", signal.SIGSTOP)
        time.sleep(outage)
        lab.signal("store", signal.SIGCONT)
        assert trainer.communicate("\n")[0].strip() == expected


def test_inspect_passes_its_own_checks_and_scores_a_task(lab):
    shutil.copy(REPOSITORY / "python/tests/inspect_checks.py", lab.home)
    flags = ["-q", "-p", "no:cacheprovider"]
    summary = lab.output_of(TOOLS / "pytest", *flags, "inspect_checks.py").splitlines()[-1]
    assert int(re.match(r"(\d+) passed(, \d+ warnings?)? in", summary)[1]) > 50
    assert ask(lab, "len(list(client.sessions({'framework': 'inspect'})))") == 0


def test_the_adapters_have_their_frameworks_types():
    flags = f"--python-executable {TOOLS}/python --python-version 3.12"
    adapters = "src/forklog/{harbor,inspect_ai,mini_swe_agent,_compose,_compose_values}.py"
    adapters += " src/forklog/swe_rex.py examples/tree_search.py"
    sh(f"{sys.executable} -m mypy {flags} {adapters} >&2", REPOSITORY / "python")
