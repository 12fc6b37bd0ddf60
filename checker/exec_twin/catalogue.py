"""Commands of the kinds that tasks, agents and verifiers run. None depends on another."""

import os
import platform
from random import Random

from .command import Command
from .docker_spec import IS_CGROUP_V2, Limits

LIMITS = Limits(cpus=2, memory_bytes=256 << 20, processes=300)


def _bash(name: str, script: str, user: str | None = "root", stdin: bytes = b"") -> Command:
    return Command(name, ("bash", "-c", script), stdin, user)


def _perl(name: str, script: str, user: str | None = "root") -> Command:
    return Command(name, ("perl", "-e", script), user=user)


def _output() -> list[Command]:
    noise = Random(0).randbytes(5_000_000)
    verifier = "exec > >(tee /tmp/verifier.log) 2>&1; seq 200; echo PASSED"
    return [
        *(_bash("a verifier logs through tee", verifier) for _ in range(24)),
        _bash("a slow filter", "exec > >(sort -n | gzip | gzip -d); seq 100000"),
        _bash("a child prints on", "seq 300000 & exit 3"),
        _bash("a child prints a second later", "(sleep 1; echo late) & echo early"),
        _bash("a daemon keeps the streams", "sleep 1000 & echo started"),
        _bash("both streams are large", "seq 900000 >&2 & seq 1500000; wait"),
        _bash("forty megabytes", "for i in {1..11}; do cat /usr/bin/perl; done"),
        _perl("every byte", "print map chr, 0..255; print STDERR map chr, reverse 0..255"),
        _perl("many small writes", '$| = 1; print "$_\\r\\n" for 1..20000'),
        _bash("streams close early", "echo a; exec >&- 2>&-; sleep 0.3; exit 4"),
        _bash("streams are pipes", "stat -Lc %F /dev/std{in,out,err}; tty; ls /proc/self/fd"),
        _bash(
            "a user reopens the streams", "cat /dev/stdin >/dev/stdout; id >/dev/stderr", "agent"
        ),
        _bash("input is echoed", "cat", stdin=noise),
        _bash("input is summed", "sha256sum", "nobody", noise),
        _bash("input is not read", "echo done", stdin=noise),
        _bash("input is half read", "head -c 100000 | cksum", stdin=noise),
        _bash("input is closed", "exec <&-; sleep 0.2; echo done", stdin=noise),
        _bash("input is empty", "cat; read line; echo $?"),
        Command("a script on the input", ("bash",), b"echo one\nread x\ntwo\necho $x\nexit 9\n"),
        _bash("a broken pipe", "yes | head -1; echo ${PIPESTATUS[@]}"),
        _bash("an ignored broken pipe", "trap '' PIPE; yes | tail -c 0; echo ${PIPESTATUS[@]}"),
        _bash("a sink that cannot be opened", "yes | cat >/missing/file; echo ${PIPESTATUS[@]}"),
        _bash("a long tail", "seq 900000 | tail -c 3000000"),
        _bash("a terminal of its own", "script -qec 'tty; test -t 1' /dev/null </dev/null"),
    ]


def _signals() -> list[Command]:
    # These signal every process in sight, so they first make sure that they are in a container.
    inside = f"[ $(readlink /proc/self/ns/pid) != '{os.readlink('/proc/self/ns/pid')}' ] || exit 99"
    # Bash would report the death of a job of its own, with a process id.
    child, gone = "sleep 1000 & disown", "while [ -e /proc/$! ]; do :; done; echo alive"
    # Until the child has that name, `pkill` could succeed by an earlier command's `sleep` alone.
    sleeps = "until grep -qx sleep /proc/$!/comm; do :; done"
    names = ("HUP", "INT", "QUIT", "ABRT", "KILL", "SEGV", "PIPE", "TERM", "USR2", "RTMIN")
    return [
        *(
            _bash(f"death by SIG{it}", f"ulimit -c 0; echo a; kill -{it} $$; echo b")
            for it in names
        ),
        *(_bash(f"exit {code}", f"exit {code}") for code in (1, 124, 125, 126, 127, 137, 255)),
        Command("no signal is blocked or ignored", ("grep", "^Sig[BI]", "/proc/self/status")),
        _bash(
            "it leads its session", "echo $(($(ps -o sid= $$) - $$)) $(($(ps -o pgid= $$) - $$))"
        ),
        _bash("it signals its group", "trap 'echo caught' TERM; kill 0; echo after"),
        _bash("a child stops", "sleep 0.2 & kill -STOP $!; kill -CONT $!; wait $!; echo $?"),
        _bash(
            "it stops",
            "(until grep -q stopped /proc/$$/status; do :; done; kill -CONT $$) &"
            " kill -STOP $$; echo woke",
        ),
        _bash("timeout", "timeout 0.1 sleep 5; echo $?"),
        _bash("it kills all others", f"{inside}; {child}; kill -9 -1; {gone}"),
        _bash("pkill", f"{inside}; {child}; {sleeps}; pkill -x sleep || exit; {gone}"),
        _bash("it kills the first process", f"{inside}; kill -9 1; kill -STOP 1; echo alive"),
        _bash(
            "orphans are reaped",
            "p=$(sh -c 'true & echo $!'); while [ -e /proc/$p ]; do sleep 0.01; done; echo gone",
        ),
    ]


def _starts() -> list[Command]:
    broken = ("no-interpreter", "crlf", "no-shebang", "damaged", "empty")
    paths = (f"/opt/bin/{it}" for it in (*broken, "unexecutable", "dangling", "loop", "script/x"))
    programs = ("missing", "/missing", "./missing", "/tmp", *paths)
    there = {"PATH": "/missing:/opt/bin"}
    return [
        *(Command(f"starting {it}", (it,), starts=False) for it in programs),
        Command("a program of root's", ("/opt/bin/roots-only",), user="nobody", starts=False),
        Command("not executable, on the path", ("unexecutable",), env=there, starts=False),
        Command("not on the given path", ("ls",), env=there, starts=False),
        Command("on the given path", ("script", "", "a b", "*"), env=there),
        Command("a relative program", ("./script",), cwd="/opt/bin"),
        Command("an unknown user", ("id",), user="stranger", starts=False),
        Command("an unknown group", ("id",), user="agent:strangers", starts=False),
        Command("a missing directory", ("pwd",), cwd="/missing", starts=False),
        Command("a file as the directory", ("pwd",), cwd="/etc/passwd", starts=False),
        Command("a linked directory", ("pwd",), cwd="/bin"),
        Command("a directory that is closed", ("pwd",), user="nobody", cwd="/closed"),
        Command("the image's directory", ("sh", "-c", "pwd; stat -c '%a %u %g' .")),
        Command("long arguments", ("echo", *["x" * 100_000] * 3)),
        _bash("a runtime's words", "echo 'exec failed: no such file or directory' >&2; exit 255"),
        _bash("a runtime's other words", "echo 'exec /x: exec format error' >&2; exit 1"),
    ]


def _users() -> list[Command]:
    users = (None, "root", "0", "agent", "1500", "agent:extra", "1500:0", "nobody", "77", "77:team")
    listing = "env -0 | grep -zv '^HOSTNAME=\\|^FORKLOG_' | sort -z"
    odd = {"A": "", "B": "x=y", "lower.dot": "é\n", "HOME": "/given"}
    return [
        *(_bash(f"being {it}", "id; grep ^[UG] /proc/$$/status; echo $HOME", it) for it in users),
        _bash("root's capabilities", "grep ^Cap /proc/self/status"),
        _bash("a user's capabilities", "grep '^Cap[IPEA]\\|^NoNew' /proc/self/status", "agent"),
        _bash("a set-id program", "/opt/bin/set-id", "nobody"),
        _bash("sudo", "sudo id; sudo -u nobody id", "agent"),
        _bash("su", "su agent -c 'id; echo $HOME'; runuser -u nobody id"),
        _bash("a user may not", "touch /etc/x; cat /etc/shadow; ls /closed; chown 0 ~", "agent"),
        _bash("the variables", listing, None),
        Command("given variables", ("bash", "-c", listing), env=odd),
        _bash("forklog's variables", "compgen -e | grep ^FORKLOG_ | sort"),
        _bash(
            "the host's name", 'test "$HOSTNAME" = given -o "$(printenv HOSTNAME)" = $(hostname)'
        ),
        _bash("the file of the host's name", "test $(cat /etc/hostname) = $(hostname)"),
        _bash("names resolve", "for n in localhost $(hostname); do getent hosts $n | wc -l; done"),
        _bash("the hosts can be edited", "echo 127.0.0.9 db >>/etc/hosts; getent hosts db"),
        _bash("umask and priority", "umask; nice; chrt -p $$ | cut -d: -f2"),
        _bash("the priority for the memory killer", "cat /proc/self/oom_score_adj"),
        _bash("core dumps", "ulimit -c"),
        _bash("resource limits", "ulimit -s -f -l -v; test $(ulimit -Hn) -ge 1024", "agent"),
    ]


def _machine() -> list[Command]:
    files = {
        "memory": "memory.max" if IS_CGROUP_V2 else "memory/memory.limit_in_bytes",
        "swap": "memory.swap.max" if IS_CGROUP_V2 else "memory/memory.memsw.limit_in_bytes",
        "cores": "cpu.max" if IS_CGROUP_V2 else "cpu/cpu.cfs_{quota,period}_us",
        "processes": "pids.max" if IS_CGROUP_V2 else "pids/pids.max",
    }
    points = ("/proc", "/dev", "/dev/pts", "/dev/shm", "/dev/mqueue", "/sys", "/sys/fs/cgroup")
    sysctls = "net.ipv4.ping_group_range net.ipv4.ip_unprivileged_port_start net.core.somaxconn"

    # The JVM and Go find their limits so: by the path of their cgroup, below the mount's own root.
    def by_own_path(file: str) -> str:
        controller, _, name = file.rpartition("/")
        top = f"/sys/fs/cgroup/{controller}"
        own = f"grep -E '^[0-9]+:(.*,)?{controller}(,.*)?:' /proc/self/cgroup | cut -d: -f3"
        rooted = f"findmnt -nt cgroup,cgroup2 -o FSROOT -T {top}/"
        return f"own=$({own}) root=$({rooted}); cat {top}/${{own#$root}}/{name}"

    found = ("memory", "swap", "cores")
    # Unless the mount's root is `/`, as it is in version 2, the JVM needs the two to be the same.
    own = "cut -d: -f3 /proc/self/cgroup | sort -u"
    rooted = f"findmnt -nt cgroup,cgroup2 -o FSROOT -T /sys/fs/cgroup/{files['memory']}"
    is_mounted = f'root=$({rooted}); [ "$root" = / ] || {own} | grep -qx "$root"'
    listen = "use IO::Socket; $s = IO::Socket::INET->new(LocalAddr => '127.0.0.1:80', Listen => 1)"
    return [
        *(_bash(f"the limit on {it}", f"cat /sys/fs/cgroup/{file}") for it, file in files.items()),
        *(_bash(f"its own cgroup's limit on {it}", by_own_path(files[it])) for it in found),
        _bash("its cgroup is the mounted one", is_mounted),
        _bash("limits are read-only", f"echo 1000 >/sys/fs/cgroup/{files['processes']}"),
        *(_bash(f"the mount {it}", f"findmnt -no FSTYPE,OPTIONS {it}") for it in points),
        _bash(
            "masks",
            "findmnt -rno TARGET | grep '^/proc/\\|^/sys/[^f]\\|^/sys/fi'"
            " | grep -vx /proc/1/fd | sort",
        ),
        _bash("devices", "cd /dev; stat -c '%N %A %t:%T' $(ls | grep -v 'init\\|forklog')"),
        _bash("Docker's marks", "ls /.dockerenv; readlink /etc/mtab"),
        _bash("sysctls", f"sysctl {sysctls} kernel.shmmax; sysctl -w net.core.somaxconn=9"),
        _bash(
            "the network", "ls /sys/class/net | grep -x 'lo\\|eth.*\\|tap.*'; cat /proc/net/route"
        ),
        _bash("the cores", "nproc; getconf _NPROCESSORS_ONLN"),
        _perl("a user takes a low port", f"{listen} or die $!; print $s->sockport", "nobody"),
        _perl("a user may ping", "print socket(S, 2, 2, 1) ? 'yes' : $!", "nobody"),
        _perl("a raw socket", "print socket(S, 2, 3, 1) ? 'yes' : $!"),
        _bash("making a device", "mknod /dev/mine c 1 3 && rm /dev/mine"),
        _bash("namespaces", "for it in -U -m -n; do unshare $it true; done; mount -t tmpfs a /mnt"),
        _bash("chroot", "chroot / true"),
        _bash("System V memory", "ipcrm -m $(ipcmk -M 1M | tr -cd 0-9); echo $?", "agent"),
        _bash("a fixed address space", "setarch -R true"),
        *(_system_calls() if platform.machine() == "x86_64" else []),
    ]


def _system_calls() -> list[Command]:
    """Libraries try these and fall back by the errno. With no arguments, none does anything."""
    calls = {"clone3": 435, "io_uring_setup": 425, "keyctl": 250, "get_mempolicy": 239}
    calls |= {"perf_event_open": 298, "kcmp": 312, "memfd_create": 319, "pidfd_open": 434}
    script = "print syscall({}, 0, 0, 0, 0, 0, 0) < 0 ? $! : 'allowed'"
    return [_perl(f"the call {name}", script.format(number)) for name, number in calls.items()]


def _exhaustion() -> list[Command]:
    hog = 'push @all, "x" x 1e6 while 1'
    forks = f"""while (defined($p = fork)) {{ $p or sleep 100, exit; push @all, $p }}
    print "$!: ", {LIMITS.processes} - @all < 60 ? "near the limit" : "early";
    kill 9, @all; 1 while wait > 0"""
    fill = "head -c 100M /dev/zero >/dev/shm/full; stat -c %s /dev/shm/full; rm /dev/shm/full"
    return [
        _perl("memory runs out", hog),
        _perl("a user's memory runs out", hog, "nobody"),
        _bash("a child's memory runs out", f"{{ perl -e '{hog}'; }} 2>/dev/null; echo $?"),
        _perl("half of the memory", 'push @all, "x" x 1e6 for 1..60; print scalar @all'),
        _bash("a file larger than memory", "head -c 300M /dev/zero >/big; cksum /big; rm /big"),
        _perl("processes run out", forks),
        _bash("shared memory runs out", f"rm -rf /dev/shm/*; {fill}"),
    ]


def _tools() -> list[Command]:
    git = """export GIT_{AUTHOR,COMMITTER}_{NAME=a,EMAIL=a@b,DATE='@2 +0000'}
    git clone -q /repo/.git ~/clone; cd ~/clone; sed -i 5d src/numbers; git status -s; git diff
    git commit -qam second; git revert --no-edit HEAD; git log --stat; git fsck"""
    package = """cd /tmp; mkdir -p p/DEBIAN p/usr/bin; cp /opt/bin/script p/usr/bin/packaged
    printf '%s\\n' 'Package: p' 'Version: 1' 'Architecture: all' 'Maintainer: a' 'Description: p' \\
        >p/DEBIAN/control
    dpkg-deb -b p >/dev/null; dpkg --log=/dev/null -i p.deb; rm p.deb; packaged"""
    links = """mkdir /srv/links; cd /srv/links; echo a >a; echo b >b; ln -s . c; ln -s b d
    ln -f a b; ln -sfn a c; ln -f a d; ln -f missing a; stat -c '%N %h' *; cat *"""
    stuck = "mkdir -p /tmp/stuck/a; cd /tmp/stuck; touch a/b c; chmod 500 a; rm -rf $PWD; ls -R"
    return [
        _bash("links are forced", links),
        _bash("a removal is partly refused", stuck, "agent"),
        _bash("git", f"export HOME=/home/agent; {git}", "agent"),
        _bash("dpkg", package),
        _bash("tar", "tar -C /usr -c lib/git-core sbin | tar -C /srv -xp; diff -r /{usr,srv}/sbin"),
        _bash("a new group", "groupadd -g 1700 late; getent group late"),
        _bash("named pipes", "mkfifo /tmp/fifo; seq 9 >/tmp/fifo & cat /tmp/fifo; wait"),
        _bash(
            "a running program is replaced", "cp /bin/sh /tmp/sh; /tmp/sh -c 'cp /bin/ls /tmp/sh'"
        ),
    ]


CATALOGUE = [
    command
    for topic in (_output, _signals, _starts, _users, _machine, _exhaustion, _tools)
    for command in topic()
]
