# A secret in a large directory showed once it was replaced

**Found by** a review of the manual, which admitted it.

**Cause.** A cover on a name goes when the machine replaces that name, so a sandbox gives the secret's directory a stand-in. That takes a mount for each entry, and a directory of over 400, or one that the user could not list, silently got none.

**Fix.** Such a sandbox is refused, with the advice to give the secret a directory of its own.

If the machine replaced the secret's directory itself, a daemon could still read the secret at leisure. So every read-only directory above a named secret now gets a stand-in, at the price of hiding the machine's new entries in all of them. With a secret five directories deep, a sandbox went from 38 mounts to 95, and its first command from 30 ms to 38 (medians of 15, on a debug build and a busy machine). `test_a_daemon_cannot_read_a_secret_whose_directory_is_replaced` tests that.

**What is left.** A shared directory must take new names, so it cannot be a stand-in, and refusing it would refuse `--share ~` to anyone with a token in `~/.config`. forklog's own directories would cost every sandbox a mount for each entry of `/etc`. For these, and below a directory that is too large, there is only the watch, which does not look between commands. That test's last case is the expected failure.

**Watching between commands would not close it.** With today's watch running, a shell that read the name in a loop got the secret in 10 of 10 replacements. Any watch acts after the file can be read.

Nor can a mount. A cover stands on a directory entry, and a new directory's entries are all new. So some directory on the way down from the share must have the sandbox's own names, and if the replaced one is just below the share, that is the share itself, whose new names must reach the machine. Landlock's rules only allow, and stand on inodes. That leaves refusing such shares, or serving them through a file system of forklog's that filters by name. Neither was built.

**A check at each `open` was tried, and failed.** A prototype put a `fanotify` mark with `FAN_OPEN_PERM` on the share's mount, and refused the secret by its name. That acts in time, and a plain `cat` of a replaced secret failed. But the reader got it after `mv` of its directory, after `ln`, and through a bind of the share, for none of which `fanotify` asks permission. Once the command has renamed the directory, nothing but the order of past events says that the file is a secret. Each `open` also took 30 µs in place of 2.6 (a listener in Python), and only root may listen. So a filter would have to serve the share itself, and see every look-up.

**Test.** `a_token_that_could_not_be_kept_hidden_is_refused` in `crates/cli/tests/commands/machine_changes.rs`.
