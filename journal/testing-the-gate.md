# An hour against the gate

Somebody who had written none of it spent about an hour on three questions. Can a caller hear of a sync that a crash then undoes? Can a program cause a stall, or is an outage scored? Does an overlay lose or change anything? The first runs used a release build of 23e172b5, and the later ones debug builds with the fixes. The machine had Linux 7.3, cgroups of version 1, and a load of 35 to 140 on 32 cores.

**No way out was ungated, no program caused a stall, and no overlay was wrong.** But failures were told wrongly in three places:

| fault | harm | state |
|---|---|---|
| While the store refused only packs, an E2B command that had synced got a plain timeout. The front's question about stalls waited at the gate that the stall kept shut | an outage was scored | fixed in e1a49e43 |
| [A dead host or server passed for a closed port](bugs/e2b-failure-passes-for-a-closed-port.md) | an outage was scored | fixed |
| [A lease's own save of over 30 s reset its forwarded connections](bugs/a-long-save-resets-forwarded-connections.md) | a program could void its score | fixed |

The first was suspected from reading, and then forced. The other two showed when ports were tried beside a long save and under faults.

## Ways out

Each way had a lease of its own, and a proxy held every pack for good, so nothing depended on a race. After about 10 s the host was killed. As a control, the same program ran with no sync, and had to be heard while its pack was held.

| ways | under | heard |
|---|---|---|
| 38, through E2B's SDK for Python and the command line: output, exit codes, signals, reconnecting, terminals, lists of processes, refused input, files, signed URLs, both kinds of watch, ports that open or close, HTTP/2 and an upgraded connection over TLS, refused pauses, forks and snapshots, `get --tar`, `put`, `show`, `ls`, `diff` and a time limit | runc and crun on both file systems; gVisor, without the five that need ports | 0 of 185. Each lease lost its write |
| 8 on the network: a new connection, data, a close, a window that opens, DNS, other UDP, the end of process 1 and a pause | runc on FUSE, crun on an overlay | 0 of 16. A pause resets a connection after 2 s, and drops what is held |
| 5 through the SDK for JavaScript | crun on FUSE | 0 of 5 |
| a template's build log | runc on both | 0 of 2. The step ran again, and the template had the file whose hash was told |

Two of the 38 probes were at first wrong themselves: one of `processes` could hear nothing, and one of `put` took any refusal for news. Once mended, they ran only under crun on an overlay. In one control on an overlay, six ways were held although their programs had not synced. Any write to the disk counts as a sync there, and we did not find out which it was.

A sealed lease also kept its gate with `--fsync background`, with a directory and `--image`, and after two forks that changed its limits.

## Ways to sync

[A program](../scenarios/sealed/sync_calls.c) has 35, with direct and asynchronous I/O, mappings, `sendfile` and descriptors from before a copy-up. Each ran on a changed and on an inherited file, under runc and crun on both file systems, and under gVisor both sealed and open.

Of those 420 calls, gVisor refused 16. It also **ignores `RWF_DSYNC` in `io_submit`**, so four succeeded and saved nothing. No such request reaches the host, and the manual now says so. The other 400 were saved before their outcomes. Eleven shell scripts in fresh containers, such as a `syncfs` after only a `mkdir`, met just the overlay's known exception.

## Stalls

| tried | result |
|---|---|
| 24 programs under a limit of 4 s, with 128 MiB, half a core and a store of 4 MiB/s. They synced, flooded, stopped or killed their neighbours, used up each limit, removed `/etc`, or made odd files. Each ran through `exec` under the three runtimes, and through the front on both file systems | All 120 timed out, with no stall |
| The front's 48 again after e1a49e43, also beside commands with timeouts of 0.5 to 1.5 s | None was told not to score |
| 7 commands under 8 faults of 8 s, on both file systems: refused or hanging reads, refused packs, a store that hangs, fails or resets, a frozen server and a frozen peer | None of 112 timed out. A `timeout 3` inside a command ran out in ten, each of which reported 3 s of outage |
| 5 calls of the SDK under 6 faults of the store | The first fault above, in 10 of 30. Five of those ran again after the fix, and were told not to score |
| A service that exits, resets, or answers early or wrongly, during uploads of up to 8 MiB | None of 30 requests blamed forklog, after the fix for ports |

## Overlays

| tried | result |
|---|---|
| 12,000 random calls in 20 lines of six forks each, under runc and crun, beside plain ext4. They linked, exchanged and moved inherited files of up to 20 MB, wrote them directly and through mappings, and punched, zeroed, collapsed and inserted ranges | Every answer and every byte agreed, in the container and in 120 forks on FUSE |
| 216 leases of three images in storms of nine, under runc and crun, a third of them on FUSE. All storms but the first found spares. Each lease left files, modes, locks, a listener, variables and a kill for memory | None showed another's, or differed from a container that had been no spare |
| A store that gave zeroes, half an answer or 404 for packs | No wrong outcome. Many of these reads were served from the cache, so only some met the fault |
| Writing 500 MB, copying 150 MB up, and making 60,000 files, in 32 MiB | One of eight ran out of memory, with the many files, and was told so |

## Two allowances in earlier checks

| allowance | verdict |
|---|---|
| [The E2B recorder](experiments/e2b_record.py) lets a drain end a sandbox that has an unheard outcome | **Right in kind, but too loose.** One failed command excused any loss for the rest of the sandbox's life, and in its forks. With the usual list of faults every loss was excused, whether or not a host had been struck. Now a drain must overlap the 32 s after the failure, or a host must have been struck under that lease. A run of 2,520 calls under 41 drains and kills passed, with one such excuse |
| The twins leave out `O_TMPFILE` before Linux 6.10 | **As strict as it can be.** Overlayfs has none there, and both sides must make the same calls. It was judged by reading |
| `churn.c` takes `EOPNOTSUPP` for `ENODATA` | **Too loose.** It did so for every file, where the manual allows it only for an inherited one. Now it must be that. A run of 63,196 calls passed |

## Not checked

- `sync(2)`, which would have reached every mount of a shared machine.
- A network or a port under gVisor, ICMP, and DNS through the host's resolver.
- An upgrade in place while the gate is shut, a link that is really full, and services' logs, which only their authors' tests cover.
- Any other kernel, cgroups of version 2, several machines, and a real object store.
