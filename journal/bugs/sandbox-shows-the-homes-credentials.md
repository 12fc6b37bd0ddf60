# A sandboxed command could read its caller's credentials

**Found by** a trainer's first day with `forklog run`.

**How it showed.** forklog withheld `AWS_SECRET_ACCESS_KEY` from a command, which then read the same key from `~/.aws/credentials`,
and a registry's login from `~/.docker/config.json`.

**Cause.** A sandbox hid only the cluster's own secrets, and the files that a flag or a variable named. The home's layer starts as
the machine's.

**Fix.** The usual places are listed in `crates/hosting/exec/src/view/credentials.rs`. Each that exists gets the rule that `~/.cache`
has: it starts empty, and is the lease's own. The most specific path decides as always, so `--share` or `--private` shows one by
naming it.

| option | why not |
|---|---|
| treat them as the cluster's secrets | Those are read-only, so `ssh-keygen` would fail on some machines and not on others. They cannot be shared, a shared home that holds one is refused, and a missing one becomes a directory, which `git` would meet at `~/.netrc`. |
| delete them in the layer | It would look best. But a path that was wrongly taken to be under a layer, through a link or a mount, would cost the user their real keys. |
| start with an empty home | That needs no list, but toolchains live in homes, and commands that follow the manual would break. |

**What is left.** No list is complete, and a credential that the machine first makes during a lease may show. The sandbox has never
promised to hide the rest of the machine, and `forklog exec` shows none of it.

**Tests.** `crates/cli/tests/commands/credentials.rs`.
