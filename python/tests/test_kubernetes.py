"""The Kubernetes manifests: against the schema, and with their pods run by runc as a kubelet would.

`scripts/install-labs` makes a root file system with the container file's packages.
"""

import json
import os
import re
import stat
import subprocess
import sys
import uuid
from pathlib import Path

import yaml
from deployment import NODES_IP, STORE, TRAINER_IP, URL, networks
from rig import BINARY, REPOSITORY, eventually, sh

MANIFESTS = REPOSITORY / "packaging/kubernetes.yaml"
INIT_JOB = REPOSITORY / "packaging/kubernetes-init.yaml"
OBJECTS = {
    (it["kind"], it["metadata"]["name"]): it
    for file in (MANIFESTS, INIT_JOB)
    for it in yaml.safe_load_all(file.read_text())
}
CONTAINER_FILE = (REPOSITORY / "packaging/Containerfile").read_text()
NAMES = ["server-0.server.forklog.svc", "server-1.server.forklog.svc", "host-0.host.forklog.svc"]


def test_a_hosts_pod_has_as_long_to_save_as_its_unit():
    pod = OBJECTS["StatefulSet", "host"]["spec"]["template"]["spec"]
    unit = (REPOSITORY / "packaging/forklog-host.service").read_text().splitlines()
    assert f"TimeoutStopSec={pod['terminationGracePeriodSeconds'] // 60}min" in unit


def test_the_manifests_fit_the_schema(tmp_path):
    validate = [Path(sys.executable).with_name("kubernetes-validate"), "--strict"]
    subprocess.check_call([*validate, MANIFESTS, INIT_JOB])
    (tmp_path / "wrong.yaml").write_text(MANIFESTS.read_text().replace("privileged:", "privilege:"))
    assert subprocess.call([*validate, tmp_path / "wrong.yaml"], stdout=subprocess.DEVNULL) != 0


def privilege(spec):
    """What containerd makes of `privileged: true`."""
    names = subprocess.check_output(["setpriv", "--list-caps"], text=True).split()
    held = int(re.search(r"CapBnd:\s(\w+)", Path("/proc/self/status").read_text())[1], 16)
    all_ = [f"CAP_{name.upper()}" for bit, name in enumerate(names) if held >> bit & 1]
    spec["process"]["capabilities"] = dict.fromkeys(["bounding", "effective", "permitted"], all_)
    spec["process"]["noNewPrivileges"] = False
    devices = {it: Path(it).stat() for it in ("/dev/fuse", "/dev/loop-control", "/dev/net/tun")}
    spec["linux"] |= {"maskedPaths": [], "readonlyPaths": []}
    spec["linux"]["resources"] = {"devices": [{"allow": True, "access": "rwm"}]}
    spec["linux"]["devices"] = [
        {"path": path, "type": "c", "major": os.major(it.st_rdev), "minor": os.minor(it.st_rdev)}
        | {"fileMode": stat.S_IMODE(it.st_mode)}
        for path, it in devices.items()
    ]
    spec["linux"]["namespaces"] = [
        it for it in spec["linux"]["namespaces"] if it["type"] != "cgroup"
    ]
    for mount in spec["mounts"]:
        mount["options"] = [it for it in mount.get("options", []) if it != "ro"]


def make_volume(volume, group, directory, sources):
    directory.mkdir()
    if "configMap" in volume:
        for name, text in OBJECTS["ConfigMap", volume["configMap"]["name"]]["data"].items():
            (directory / name).write_text(text.replace("s3://BUCKET/PREFIX", STORE))
    elif secret := volume.get("secret"):
        for file in (sources / secret["secretName"]).glob("*"):
            copy = directory / file.name
            copy.write_bytes(file.read_bytes())
            copy.chmod(secret["defaultMode"])
            os.chown(copy, 0, group)
    return str(directory)


def start_pod(lab, cleanup, role, kind: str = "StatefulSet"):
    pod = OBJECTS[kind, role]["spec"]["template"]["spec"]
    (container,), name, bundle = pod["containers"], f"{role}-0", lab.private / f"{role}-pod"
    bundle.mkdir()
    hosts = f"echo {NODES_IP} {' '.join(NAMES)} > rootfs/etc/hosts; : > rootfs/etc/resolv.conf"
    unpack = f"tar xf /opt/forklog-labs/node.tar -C rootfs; install {BINARY} rootfs/usr/bin/forklog"
    sh(f"umask 022; mkdir rootfs; {unpack}; {hosts}; runc spec", bundle)
    spec = json.loads((bundle / "config.json").read_text())
    ids, own = pod.get("securityContext", {}), container["securityContext"]
    entrypoint = json.loads(re.search("^ENTRYPOINT (.*)", CONTAINER_FILE, re.MULTILINE)[1])
    spec["process"] |= {
        "terminal": False,
        "args": entrypoint + [it.replace("$(POD)", name) for it in container["args"]],
        "user": {"uid": ids.get("runAsUser", 0), "gid": ids.get("runAsGroup", 0)},
        "capabilities": {},
        "rlimits": [],
    }
    spec["process"]["env"] += [
        f"{it['name']}={it.get('value', name)}" for it in container.get("env", [])
    ]
    spec["root"]["readonly"] = own.get("readOnlyRootFilesystem", False)
    # The pods share the network that runc is started in.
    spec["linux"]["namespaces"].remove({"type": "network"})
    if own.get("privileged"):
        privilege(spec)
    volumes = {
        it["name"]: make_volume(
            it, ids.get("fsGroup", 0), bundle / it["name"], lab.private / "secrets"
        )
        for it in pod["volumes"]
    }
    for it in container["volumeMounts"]:
        options = ["rbind", "ro" if it.get("readOnly") else "rw"]
        mount = {"destination": it["mountPath"], "source": volumes[it["name"]], "options": options}
        spec["mounts"].append(mount)
    (bundle / "config.json").write_text(json.dumps(spec))

    id_ = f"forklog-test-{uuid.uuid4().hex}"
    process = subprocess.Popen(
        [*lab.inside("nodes"), "runc", "run", id_], cwd=bundle, stdin=subprocess.DEVNULL
    )
    cleanup.callback(process.wait)
    cleanup.callback(process.terminate)
    if kind == "Job":
        assert process.wait() == 0
        return process
    probe = container["readinessProbe"]["httpGet"]
    (port,) = (it["containerPort"] for it in container["ports"] if it["name"] == probe["port"])
    url = f"https://{NODES_IP}:{port}{probe['path']}"
    eventually(lambda: process.poll() is not None or lab.answers(url, "--fail", "--insecure"))
    assert process.poll() is None, f"the {role} stopped"
    return process


def test_the_pods_run_commands_with_their_limits_and_save_when_stopped(busybox):
    guide = (REPOSITORY / "docs/kubernetes.md").read_text()
    server, host = re.findall("^forklog certs .*", guide, re.MULTILINE)
    with networks() as (lab, cleanup):
        lab.start_store()
        # The trainer has no DNS, so it calls the server by its address.
        script = f"""forklog() {{ {BINARY} "$@"; }}; export FORKLOG_AUTHORITY=$PWD/authority
            mkdir -p secrets/store; cp keys secrets/store
            cd secrets; {server} {NODES_IP}; {host}"""
        sh(script, lab.private)
        start_pod(lab, cleanup, "init", "Job")
        start_pod(lab, cleanup, "server")
        host = start_pod(lab, cleanup, "host")

        def trainer(script):
            settings = f"FORKLOG_URL={URL} FORKLOG_TOKEN_FILE=token FORKLOG_CA=ca.pem"
            forklog = f'forklog() {{ {" ".join(lab.inside("trainer"))} {BINARY} "$@"; }}'
            return sh(f"{forklog}; export {settings}; {script}", lab.home).decode().split()

        work = "cat /sys/fs/cgroup/memory.max /sys/fs/cgroup/*/memory.limit_in_bytes 2>&-"
        work += "; grep -q /cell- /proc/self/cgroup && echo apart"
        work += f"; nc {TRAINER_IP} {lab.serve_outside()} -e true && echo online; echo kept > /file"
        session, *said = trainer(f"""forklog import --oci {busybox} --name task >&2
            session=$(forklog create task --memory 64m --network out); echo $session
            lease=$(forklog resume $session --host any --json | jq -r .lease)
            forklog exec $lease -- sh -c '{work}'""")
        assert said == [str(64 << 20), "apart", "online"]
        host.terminate()
        assert host.wait() == 0
        assert trainer(f"forklog cat {session} file") == ["kept"]
