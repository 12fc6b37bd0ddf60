# A command could type on its caller's terminal

**Found by** the test that followed reports against similar systems.

**How it showed.** A command of `enter --user nobody` put input on root's terminal with `TIOCSTI`, where root's shell would have read it.

**Cause.** The command keeps its caller's controlling terminal, as job control needs, and nothing filtered the call.

**Fix.** The joiner installs a seccomp filter that refuses `TIOCSTI` and `TIOCLINUX`, for 32-bit and x32 programs too, and whatever the upper half of the request holds. It has `CAP_SYS_ADMIN` in the sandbox's user namespace, so it needs no `no_new_privs`, and `sudo` goes on working. A command that is run in place as another user gets the same filter.

**Test.** `test_it_cannot_type_on_its_callers_terminal` in `scenarios/confinement/test_sandbox_confinement.py`. Only x86-64 calls were tried.

**Cost.** A filter on each system call, which was not measured.

**Options that lost, and what is left.** A new session would stop it too, but takes `/dev/tty` and job control away. A background process that keeps the terminal open can still read it and write to it. Only a terminal of the command's own would end that, as `exec --tty` has.
