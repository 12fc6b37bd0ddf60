# A newcomer's trial of the manual

A model that had not seen the project played an engineer who is new to it. It could read the README, the changelog, `docs/`, the examples and packaging files, and the help of the program and of the Python package. It opened no source file or test. It used a release build of 0.8.0 (c576f321), and finished all three tasks with no wrong score and no lost write.

## 1. A cluster with TLS

It ran two servers and then two hosts with crun, each in a network namespace of its own. They used the stand-in with the profile `s3`, over TLS, and pulled Debian from a private registry. The nodes were started by hand from the settings of the packaged `config.toml`, so the package and its units were not tried.

| where it stuck | now |
|---|---|
| No page said how other machines reach the stand-in. `certs store` was only in the help, and the reader had to guess that `tls.pem` is both `--tls-cert` and `--tls-key`. | `object-store.md` has the commands. |
| Both servers took the machine's name. The rule against that came after the command that starts them. | The rule comes first, with its symptom. |
| `deploying.md` promised that the Harbor example works, but that drains `host-0` to another host. The deployment has one host, of another name. | Both pages say what to change. |
| The settings that the package supplies were on no page. | `deploying.md` links the file. |

## 2. Harbor through a drain

Seven tasks had a right solution, a wrong one, one that times out, one that outlasts the drain, one that leaves a daemon, one that writes to `/dev/shm`, and one with a Dockerfile. The first and the fourth append to a file, so their verifiers would notice a command that took effect twice.

| job | the drain | result |
|---|---|---|
| 14 trials, with retries | `--deadline 35s` | 10 rewards of 1 and 4 of 0, all as expected. Two trials moved, two were cut short and repeated, and three ended where they were. |
| 12 trials, `carry_on` | SIGTERM with 20 s of notice | All 12 scored 1, and three moved. |
| 8 trials, `carry_on` | `--deadline 3s` | All 8 scored 1. Four moved and ran their command again. |
| the manual's task | of the only host | It ended where it was, and scored 1. |

`harbor_rewards.py` agreed with each reward of the first three jobs, and the manual's `search.py` scored 1.

| where it stuck | now |
|---|---|
| `troubleshooting.md` gave `--label trial=NAME`, which finds nothing. Harbor's label is `NAME__env`. | Corrected. |
| `spot-machines.md` said that a session with a live process fails in a drain, and that one in a command moves. Both depend on the deadline. | Corrected. |
| `adapters.md` used "disturbed" before saying what it means, and told only of trials that move. | Rewritten. |

## 3. A tree search

Three searches of depth four ran at once from one session. Each level spawned three children, scored them, and rolled back those that had got worse. `merge_many` then brought the three winners together, with the right files. The 57 sessions took 5 s, and the program worked at its first run. `forklog check` found the store intact afterwards.

The reader needed `help()` to learn that a checkpoint is a `Point`, that `spawn` and `merge` take one, and that only the result of `spawn` has `roll_back`. `python.md` now says so.

## Messages that still mislead

- A second server with a live server's name starts with no warning. The first keeps running, and logs only `this server was dropped from the cluster`.
- A command that a drain's deadline cuts short fails with `cannot move: it has live processes: 'bash', 'sleep', 'solve.sh'`. Those are the command's own. The manual says that `carry_on` does not help with live processes, but here it does.
- `drain --wait` prints nothing and exits with 0 after its deadline has cut commands short.
- A host logs `ended without a last save … was lost` after a clean move, which reads as lost data.
- One search's deliberate roll-backs fill the 20 ended leases that `cluster status` lists.
- Two repeated trials put about 500 lines of tracebacks in Harbor's output.
- ``this token does not allow `cluster/drain` `` does not name the scope that would, and `doctor`'s `invalid peer certificate: UnknownIssuer` does not name `--store-ca`.
