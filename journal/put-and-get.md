# What `put` and `get` promise

Both were written as "what a program there would do", one piece at a time. A program that is stopped between two calls, beside an agent that is still running, turned out to promise very little.

## One version

`get` opened the path again for each 512 KiB. Beside a program that replaced a 4 MiB file by `rename` ten times a second, 26 of 40 gets exited 0 with bytes that the file never had.

| option | |
|---|---|
| compare inode, size and ctime at each piece | It refuses every busy log, which worked before. It also misses writes to mapped pages, whose times move only at write-back |
| copy the file aside at the first call | The copy needs the same care, and memory or disk of the file's size |
| read from one view of the workspace, in the host | Exact, but unsaved blobs change in place, a view does not outlast an upgrade, and it would hold back a rotation of the upload |
| **keep the file open, and read it all again before the last piece** | chosen |

The open descriptor deals with `rename` and `unlink`. The second reading must have the hashes of the pieces given, and the file must stand still or only grow during it, so those bytes were in the file together. It costs one more pass over the page cache, which is small beside JSON and base64. A file that is caught half way through being written in place is given as it then was: nothing tells it from a log.

## Replacing names

`put` opened each file and emptied it. An agent that had linked one test to another, or to its program, got the verifier's files written through those links. It now unlinks and creates, and a test compares the result with `tar`'s. The command line also sent directories last, for their modes, so a link in a directory's place was followed before anything could replace it.

`tar` always has a mode and an owner. `write_file` often has neither, and a script that lost its `x` or changed hands would be a new way to a wrong reward, so those come from the file that is replaced.

Staging each file under no name and linking it at the end would have been atomic. It needs a new field in the call, which the shims that outlive an upgrade refuse. A later piece instead goes only to a file with one name, and to the same inode if the keys form a series.

## Where a path leads

`RESOLVE_IN_ROOT` was the wrong guess. It is safe for the host, but a workspace that is not an image is not its commands' root: a link to `/workspace/d` led to `workspace/d` inside it, and `../f` to `f`. In an image, the check for `/dev` looked at the path as typed, so `tmp/link/f` could land under a mount where no command sees it. The shim now follows links itself, as a command would, and refuses what ends outside the workspace or under a mount.

## Keys and memory

The shim kept the last 16,384 keys, which one `put` of 8 GiB uses up. It now keeps all, at 32 bytes each, and refuses the million-and-first.

With a host frozen, 1,024 puts took a server from 44 to 3,297 MiB: it holds about four copies of each. Bodies for hosts now share 64 MiB, and the rest are refused as `unavailable`, since waiting would take the memory in question. The same server then peaks at 432 to 473 MiB. A refused body is read and dropped, or a caller that is still sending would see a broken connection. The shim has a bound of its own, because it goes on with calls whose callers have given up and sent them again.

## A diff after a roll back

`roll_back` forked the checkpoint, and a `diff` starts where a session was forked, so a preempted winner's patch lacked its earlier steps.

| option | |
|---|---|
| the Python client remembers `since` | another process, or the command line, gets the short patch |
| a label or a row names the lost session's start | it is gone once the caller deletes that session, as it is told to |
| **fork the lost session's start, and fast-forward to the checkpoint** | chosen: the new session retains its own start, and no server changed |

It costs four calls in place of one, and only after a preemption.
