"""Makes up commands. Each one's output, outcome and files depend on nothing but those before it."""

from random import Random

from .command import Command

_SIZES = (0, 1, 100, 4095, 4096, 65_535, 65_536, 65_537, 300_000, 524_288, 524_289, 2_500_000)
"""Around a page, a pipe's buffer and a piece of the protocol."""
_USERS = (None, None, None, "root", "agent", "nobody", "1500", "agent:extra", "4242", "4242:77")
_DIRECTORIES = (None, None, "/", "/tmp", "/repo", "/repo/src/..", "/dev/shm", "/var/tmp/")
_VALUES = ("", "plain", "two words", "a=b=c", "é漢🙂", "line\nbreak", "'\"$(x)`y`\\", "x" * 20_000)
_FILTERS = (
    "cat",
    "tee {file}",
    "tee -a {file} {other}",
    "tr a-z A-Z",
    "LC_ALL=C sort",
    "gzip -1n | gzip -d",
    "base64",
    "sha256sum",
    "tail -c {block}",
    "dd bs={block} status=none",
)
_SINKS = ("", "", "", ">&2", ">{file}", ">>{file}", ">/dev/stdout", ">/dev/stderr", ">/dev/null")
_CHANGES = (
    "mkdir -p {file}.d/a/b && mv {file}.d/a {file}.d/{number}",
    "cp -p {file} {other}",
    "mv {file} {other}",
    "rm -f {other} && ln {file} {other}",
    "rm -f {other}.link && ln -s {file} {other}.link",
    "rm -rf {file} {file}.d 2>&1 | sort",
    "truncate -s {size} {file}",
    "chmod {mode} {file}",
    "chown agent:team {file}",
    "chgrp extra {file}",
    "umask {mask}; : >{file}",
    "install -m {mode} /repo/README {file}",
    "sed -i s/1/one/ {file} 2>/dev/null; echo $?",
    "flock {file} echo locked",
    "stat -c '%a %U %G %h %s %F' {file}",
    "cksum {file}",
    "sync {file}",
    "id; pwd -P",
    'printf "%s\\n" "${{GIVEN-unset}}" "$HOME" "$@"',
    "sh -c 'exit {code}' & wait $!; echo $?",
    "setsid sleep 1000 </dev/null &>/dev/null & :",
)
_LOGGING = (
    "",
    "",
    "exec > >(tee -a {log}); ",
    "exec > >(tee {log}) 2>&1; ",
    "exec 2> >(cat >&2); ",
)
_ENDINGS = (
    "",
    "; exit {code}",
    "; exit {code}",
    "; kill -{signal} $$",
    "; exec sh -c 'echo last; exit {code}'",
    "; seq {number} & exit {code}",
    "; exec >&- 2>&-; exit {code}",
)


def _fill(random: Random, template: str) -> str:
    places = random.choices(
        ["/repo", "/repo/src", "/tmp", "/srv", "/dev/shm"], [6, 3, 3, 1, 1], k=2
    )
    file, other = (f"{place}/{random.choice('abcd')}" for place in places)
    return template.format(
        file=file,
        other=other if other != file else f"{other}2",
        log=f"/tmp/log-{random.getrandbits(32)}",
        size=random.choice(_SIZES),
        block=random.choice([512, 4096, 70_000]),
        number=random.randrange(1, 20_000),
        mode=random.choice(["600", "644", "666", "755", "4755", "2775"]),
        mask=random.choice(["0", "022", "077"]),
        code=random.choice([0, 0, 1, 2, 124, 125, 126, 127, 128, 137, 143, 255]),
        signal=random.choice(["HUP", "INT", "KILL", "TERM", "USR1", "PIPE", "ALRM"]),
    )


def _pipeline(random: Random) -> str:
    """No two stages share a file, and none fails early, since either would be a race."""
    source = random.choice(
        [
            "seq {number}",
            "cat",
            "head -c {size} /dev/zero",
            "head -c {size} /usr/bin/perl",
            "perl -e 'srand {number}; print pack q(C*), map rand 256, 1..{size} / 8'",
            "printf 'no line end'",
        ]
    )
    own = f"/tmp/piped-{random.getrandbits(32)}"
    stages = [source, *random.choices(_FILTERS, k=random.randint(0, 3))]
    named = (
        stage.replace("{file}", f"{own}-{at}", 1).replace("{other}", f"{own}-{at}b")
        for at, stage in enumerate(stages)
    )
    # If the sink cannot be opened, then no stage starts.
    return _fill(random, f"( {' | '.join(named)} ) {random.choice(_SINKS)}")


def generate(random: Random) -> Command:
    parts = [
        _pipeline(random) if random.random() < 0.4 else _fill(random, random.choice(_CHANGES))
        for _ in range(random.randint(1, 6))
    ]
    logging, ending = (_fill(random, random.choice(it)) for it in (_LOGGING, _ENDINGS))
    if logging:
        # The pipe that bash makes for these belongs to the user, and needs no second opening.
        parts = [part.replace("/dev/stdout", "&1").replace("/dev/stderr", "&2") for part in parts]
    arguments = random.choices(_VALUES, k=random.randint(0, 2))
    return Command(
        "generated",
        ("bash", "-c", logging + "; ".join(parts) + ending, "bash", *arguments),
        stdin=random.randbytes(random.choice(_SIZES)) if random.random() < 0.4 else b"",
        user=random.choice(_USERS),
        cwd=random.choice(_DIRECTORIES),
        env={"GIVEN": random.choice(_VALUES)} if random.random() < 0.5 else {},
    )
