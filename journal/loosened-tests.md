# Tests that were loosened after a failure

Fourteen tests or promises had been made weaker after they failed, and two scenarios were looser than what they replaced. Someone who had written none of them read each change, and put the strict form back where that could be done.

## Restored or replaced

| what had changed | now | result |
|---|---|---|
| The hook's flood went from 20,000 questions to 3,000, and its allowed growth from 10,000 KiB to 12 MiB (74ce9f5) | Both are back | It passed 11 times. In the six runs that printed it, the host grew by 76 to 1,160 KiB. It takes 50 to 150 s on a busy machine |
| The hook's test of upgrades gained a first `git status`, and lost its check that looking saves nothing (74ce9f5) | It has neither change, and runs git at the fixed path | **The old form fails, with or without an upgrade.** At a lease's own path the first status writes the index. That bug [is now fixed](bugs/status-at-own-path-saves.md) |
| The checker counted a mapped store only if the mount took a change after it (af0618f) | Every store that returned counts. One that is cut short is an error | Six runs of 60 s passed, two of them with `--outages`. A pause has since been made to take the pages away |
| Under gVisor, the test of confinement tried no device and no user namespace (96ba5af) | Under each runtime, a new user namespace must not show the cluster's directory, and a node for the machine's loop control must not open | Three runs on runc and three on gVisor passed. The old attempts stay off there, since gVisor answers them from its own kernel |
| The twin of `exec` hid the standard error of commands that signal every process (e5a0579) | It compares that. The child is disowned, so that bash prints no process id | They agree |
| Its generator lost forced links, long tails, early readers and refused removals (dfa438e) | The catalogue has each in a form with one right answer | They agree. The generator's forms did race under Docker too, and stay out |
| The check of merge times skipped each round's fast-forward | That position must have exactly its source's times | The same six runs passed |
| A race for a name could have no winner | It must have one if the delete had succeeded before any rival asked | The same six runs passed. If they overlap, every rival may rightly meet the old base |
| A scenario's wait for a silent server rose from 40 s to 90 | 40 s | It takes 28 s |
| The scenario of a slow clock had its source edit last | The source edits first, so only the target's times are late enough | It passes |

## Sound as they are

- **320 seeds for 200** (2111103, 401104d). The seeds that had run still run, and still must keep every promise. The count that fell only shows that a check had something to look at, and its floor is higher for each seed than it was: 18 in 320, for 11 in 200.
- **The build twin** (354d8f8). Git's side must merge the same bytes from the same ancestor, and a fast-forward must be compared in the source's directory. Neither change excuses a stale build. Seed 5021 was [a real bug](bugs/known-kb15-stale-tracked-output.md), and was not hidden.
- **The git twin's seven exclusions.** In six, plain git disagrees with itself, or a library with git, according to timing. The seventh, a merge of a change of time alone, is a rule of merging and no matter of git's. [git-twin.md](git-twin.md) has the runs on ext4. This verdict is from reading.
- **The twin of `exec` excuses listed differences.** Each must give one exact other result, and a test holds the list to the manual.
- **The soak's rule for restarted nodes.** A restart gives back what leaked, so their medians compare ages and not leaks. A run is inconclusive unless a server and a host last, and those keep the first rule. A leak at each change of leader could still pass, if the lasting server sees few.
- **A command that a lease's end cut short** (e68bcbc) has no `git status` to judge. The check that replaced it fails any cut that has no cause.
- **The stand-in's writes land within 70% of their latency** (562f962). That is a setting of the stand-in, and its test still demands that a write lands before its answer. Late writes are a fault of their own.
- **The name service's test** (51aa1fd) skips connections that the C library made. It now checks the question too.
- **The cache's test** (401104d) kept both of its checks, and gained one for the later fetch, which was the purpose of the change.
- **The benchmark's Django suite** (dec53bc) is a workload and no check. Why the old suite failed was not recorded, and it was not run again.

## Not sound, and waiting for the product

These hide bugs that the README lists, or listed. Each is right to remove once its bug is fixed.

- The promise that a fork equals its mount has an exception for killed writes, and that about builds has one for listed cases.
- The checker allowed an empty `fsync` after `fenced`, and took any failed takeover for a cause. It now allows only a `syncfs` or a call that was under way, and only a takeover whose key got the next lease, if one is known to have.
- Its run with outages gives every host one `--owner` (49b2a8a), since files that differ only through that conflict.

What the checker has never held, such as owners and quotas, was not loosened. [checker-scenes](checker-scenes.md#what-it-does-not-check) lists it. "A takeover fails no upgrade" has still not been seen to fail.
