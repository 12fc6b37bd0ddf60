# Entries of the known issues that did not repeat

Many entries had come from reading, or from one sighting. We tried to give each an expected failure, on a release build and a machine with a load of 100 to 150. Most then failed as their entries said. These did not.

## Deleted or narrowed

| the entry | what we ran | result |
|---|---|---|
| Under gVisor, a host's tasks grew from 366 to 555 over 2,010 quick commands | 6,000 runs of `true` in one lease, counting the tasks below its shim after each 500 | They were 94, 207, 216, 220, 228, 237, 256, 256, 256, and then 258 to the end. The host's own stayed at 52. That is a pool which fills, and no leak. Deleted |
| A build's step can keep what its background job does just after the step's exit | A job that waits for its shell to die, with the shim, the init and the supervisor stopped at that moment | Under runc the job died with its shell, in each of four runs. Under gVisor its file was kept, so the entry is now about gVisor, and has a test |

Under runc, one build of twelve steps did keep a job's file. That job waited for the end of a pipe, which the kernel closes before it kills a dying process's namespace, so BuildKit should have the same gap. We did not try it there.

## Kept, since the attempt proves little

| the entry | what we ran | result |
|---|---|---|
| A cut of up to 4 s before a host that has transfers is scored | A cut of 3.4 s in the server's link to a host, which was reading at 1 MB/s from a store with a latency of 600 ms | The cut was told, in one run. The host's own calls to its server were still quick, and the entry needs them to be slow |
| An open container's burst into a queue of over a second may pass for a cut | Four bursts of 32 downloads, on a host's link of 2 Mbit/s with a queue of 1.5 or 2.5 s | One run of six had a stall, of 1.1 s. That is too rare for a strict test |

## Two that needed more than their entries said

- **A pack that hangs** holds a `sync` only on a host that has already uploaded much. A fresh host sent no other pack beside the hung one, so its caller saw no progress, and gave up in time.
- **A command that a drain cuts short** is blamed on its own processes only if the command before it ran without `sync`.
