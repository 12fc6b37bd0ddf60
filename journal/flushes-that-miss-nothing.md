# Flushes that miss nothing, and hosts in containers

## A full queue

A save flushes mapped pages with a `syncfs` of its own. The kernel passes over files while a mount's
queue of background requests is full, so the flush went round again, but four times at most, and then
reported success. We had argued that a mount cannot have more dirty pages than two queues hold.

A test with a queue of 4 requests and 24 mapped files lost pages on Linux 7.3. An ordinary user's queue
is also shorter than the flush assumed, at about 300 requests for each gigabyte of memory.

| option | outcome |
|---|---|
| Go round until the queue stays short | Never wrong, but busy programs can put a save off for ever. |
| Fail the save | One program's mapping would fail every `fsync` in its workspace. |
| Always write back file by file | Needs to know the open files, which costs a round trip for each `open`. |
| **After a round that may have filled the queue, write back each file that the kernel knows** | `sync_file_range` skips nothing. It is slow for a large tree, and rare. |

Opening a file by its handle needs root, so an ordinary user's host takes the first option. It could reach
files through the aliases of evictions, but not those whose mode forbids it to read them.

At first every host asked for an ordinary user's queue, though root may have 65,535 requests. But a flush
also waits for a full queue to drain. With four programs dirtying every other page of 64 MiB each, and the
dirty limit of an 8 GiB machine, three flushes on a loaded machine took:

| queue | by `syncfs`, s | with a doorbell, s |
|---|---|---|
| 256, the guess where `/sys/module` is hidden | 0.9–9.4 | 1.4–9.7 |
| 2,600, a user's on such a machine | 1.2–2.8 | 1.1–2.1 |
| **65,535, which root now asks for** | 0.2–0.5 | 1.4–2.1 |

## A remount

`mount -o remount` holds the superblock's lock while its `SYNCFS` waits for a save, and the save's own
`syncfs` needs that lock. A remount that only waits for the lock, behind a program's `syncfs`, does the
same, and takes no privilege beyond a user namespace.

| option | outcome |
|---|---|
| Answer at once if the caller is in `mount` | Misses the second case, and needs to see the caller. |
| Fail the waiting `syncfs` once the flush has stalled | A loaded machine would look the same. |
| Save without a flush | The save could hold a change without an earlier write to a mapped page. |
| **Go file by file once the flush has stalled for 250 ms** | Needs no lock, and a false alarm costs only time. |

## Callers that the host cannot see

The kernel reports that a caller got a signal, but not which. The host looks in `/proc`, and took a caller
outside its PID namespace for dying, so a handled signal failed `fsync`.

The protocol has no way to tell the two apart: an answer cannot ask for the call to be restarted, and a
killed caller waits for its answer as any other does. Refusing to start in a PID namespace would stop
every cluster in a container, where all callers can be seen. Never interrupting would make a program
unkillable for the length of an outage. So such a call is interrupted 30 s after its signal, which only
an outage lets it reach.

## Loop devices

A container's `/dev` is a copy, so the host makes the node of a device that came later. The backing file
now has a name, by which a udev rule knows it. A test checks that name for both kinds of mount, but the
rule has not been run under udev itself.
