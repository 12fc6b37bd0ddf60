# `rg WORD` found nothing, since its input was an empty pipe

**Found by** the independent test that tried public reports from similar systems.

**How it showed.** ripgrep searches a piped input in place of the directory. So `rg WORD` printed nothing and exited 1 under mini-swe-agent, in Python's `exec`, in a `RUN` and in a service. The manual says that the default input is `/dev/null`.

**Cause.** The shim always made a pipe, and the protocol could not tell no input from an empty one.

**Fix.** `stdin_base64` is optional. With neither that nor `stdin_open`, the container's init gives the command the `/dev/null` that it opened at its own start.

Three simpler ways were rejected.

- Treating every empty input as none would make `exec("rg", word, stdin=text)` search the directory whenever the text happened to be empty.
- The host's `/dev/null` cannot be passed in, since gVisor changes its owner (known-gvisor-takes-dev-null.md).
- Opening `/dev/null` anew for each command would let an agent replace it, and so feed or hang its verifier.

**Test.** `scenarios/commands/test_absent_input.py`.

**Cost.** None in time. A client of 0.6 always sends the field, and so keeps its pipe.
