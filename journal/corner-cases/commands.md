# Commands, services and adapters

These are the rules of release 0.8 that lie below [the manual](../../docs/commands.md), with their reasons.

## exec

A lease has one container. It starts with the mount if the workspace is an image that has those paths and its working directory, and otherwise with the first command. Background processes last from one command to the next, and end with the lease. A container does not start, and `exec` fails with `invalid`, if one of those paths, `/etc/passwd` or `/etc/group` is of the wrong kind, or a link leads it into `/dev`, `/proc` or `/sys`.

| | |
|---|---|
| `exec` gets SIGINT or SIGTERM | the command is killed, as at a time limit, and `exec` ends as `interrupted`, or as `unavailable` if no host confirms that |
| the lease ends | `fenced`. After a host's death that takes up to 12 s, or 24 s if it had been cut off from a server |
| a server dies, or the host is upgraded | nothing is lost |
| `unavailable` | the command may be running. The same `--key` carries on with it, and never runs it twice |
| `interrupted` | repeating that key gives the same answer. If the lease's shim was killed, every earlier key and the next command are `interrupted` too, and later commands get a new container, with the same image and without the services. If a command was running and has been told so, the next one runs. If the host's disk was too full for the shim to record its keys, pause and resume to run more |

A lease runs 64 commands at once, and 100,000 in all. A key lasts as long as its lease, and repeating it gives the first outcome. A repeat must bring the same input again, or it ends as `key_reused`, by when it may have printed the first output. If `exec` or `put` is refused, as for a missing `--cwd`, no delayed copy of that call can take effect, and the key is free for another try. But if a `put` had already written part of its data, using its key again fails with `key_reused`.

Output that no caller has been sent is never dropped. While finished commands hold 64 MiB of it, new commands fail with `unavailable`, until callers repeat the finished ones' keys or kill them. Of what has been sent, the host keeps up to 512 KiB of each stream, and 72 MiB for the lease. A repeated key gets `[forklog left out N bytes]` in place of the rest, and `"truncated": true`.

With `--tty` the command has a terminal, with job control and `TERM=xterm`, and all its output comes on standard output. If `exec` has a terminal too, it passes on each keystroke, Ctrl-C included, and each change of size. If its input is not a terminal, the end of that input is sent as Ctrl-D. After the command exits, the terminal is hung up once it has been quiet for half a second.

`get` writes beside `FILE` and then renames, so a failure leaves the old file whole. That takes room for both. A mount point, or a file in a directory that the caller cannot change, is written in place once the space for it has been reserved. The new file has the old one's mode, its ACL and, where the caller may give it, its owner; other hard links keep the old bytes. A symlink is followed, and a pipe, a device or `/dev/fd/N` is written in place.

A transfer of over 512 KiB goes on from where it was if a server fails. A lease takes 64 such `put`s and gives 64 such `get`s at a time. Past that, calls fail with `unavailable`, and clients send them again. A `put` whose caller has been gone for 10 s then gives way, and its key is spent.

## gVisor

gVisor's runtime, `runsc`, gives each container a kernel of its own. A host identifies its runtime by the output of `--version`. It gives `runsc` the flags that keep its files the same as the workspace's: `--overlay2=none` and `--file-access=shared`. The tests use Debian 12's release, of December 2022. On the newest kernels, that release mistakes a network namespace for the machine's own, so a host with `--container-network` refuses it there.

| under that release | |
|---|---|
| memory runs out | the whole container is killed. Its commands end with signal 9 and are `out_of_memory`, whichever process took the memory, and the next starts a new one |
| a command sends SIGSTOP to process 1 | it goes on within 250 ms |
| a FIFO that a command makes | stays in gVisor's memory, is in no save, and can have no hard link |
| setting `ulimit -m` | succeeds and changes nothing, since a time limit finds a command's processes by that limit |
| a command uses up the processes, or sends SIGKILL to process 1 | the whole container is killed, as when memory runs out, but its commands end with a plain signal 9. The limit counts gVisor's own threads |
| set-id bits, `/sys/fs/cgroup`, `/dev/mqueue` and [git's hook](../../docs/git.md) | are missing, so `sudo` gains nothing, and git looks at every file |
| `cpu_seconds` | leaves out orphans |
| a terminal | passes text and sizes, but Ctrl-C sends no signal, and Ctrl-D may not end the input |

## The network

The container's routes reject destinations that are not allowed, and no command can change them. Raw sockets ignore routes, so a packet filter outside the container drops the same traffic, and all multicast. Each destination is checked once more as `slirp4netns` connects or sends to it, and one that fails there gives `EHOSTUNREACH`. A [sandbox](../../docs/sandbox.md) has the network `out` and that last check, with no raw sockets.

`slirp4netns` runs as user and group 65533, with no capability, so every user must be able to run it and to read `/etc/resolv.conf`. Beside the container's, it gets as many cores and as much memory as the session, and one open connection for each 256 KiB of that. Past either of the last two, a new connection gives `EHOSTUNREACH`. A closed connection keeps some memory for 10 s, so new ones are slowed down once three quarters are in use. Of a lease's UDP sockets, only those that sent last keep a port of the host: a thirty-second of `net.ipv4.ip_local_port_range`, which is 882 by default. The others hear nothing until they send again.

## Cgroups on a host

A container's cgroup is named `forklog-…`, and lies below or beside the host's own, as the runtime chooses. It is removed with the container. If the process that would remove it was killed, the host does so when the lease ends, or when it next starts.

systemd switches the `cpu` controller off at each `daemon-reload` unless some unit asks for it, so give a unit of your own a `CPUWeight`. The packaged one has 2700, which is 27 containers' worth. Where they lie beside the host, that keeps them from starving its saves, for which programs on an [overlay](../../docs/file-systems.md#saves) stand still.

## Process 1

The service that a session names as `first` is process 1 to the other services and to later commands, as an entrypoint is under Docker. Every lease starts it so, in forks too. A `services` call can name one for its own lease alone.

- A command's signal reaches it only if it has a handler for that, and `/proc/1/fd/1` is its output.
- It inherits orphans. None counts in a command's `cpu_seconds`. Five times a second, the limit on processes is raised by those that it has not reaped, up to a sixteenth of the host's `kernel.pid_max` or `kernel.threads-max`, whichever is less.
- No program beside it can install a seccomp filter with a listener of its own. Linux allows one, and with that forklog hears of tracers.
- Its end kills all of them with SIGKILL. Commands after that run beside forklog's init again. The outcomes of both kinds have `"first_ended": true`.

Under gVisor it behaves as the first process of plain `runsc` does. A command's signal reaches it as it would any process, but `kill -9 -1` spares it. Its end is the container's, so the next command gets a new one.

## Whose doing an end was

The answer of `services` has `interrupted`, with the cause, once [the machine has failed the lease's processes](../../docs/outcomes.md#what-a-host-does-to-a-container) or the workspace has met damaged data. Every later answer has it too, whichever commands have been told. Each service has the value that held when it ended. So a service with an `exit` and no `interrupted` ended by the lease's own doing. If the lease's shim is killed, its services are not started again, and the call itself fails as `interrupted`.

No command can send SIGKILL to process 1, so such a death counts as a kill of the container from outside. It is the lease's own if the kernel killed one of that service's processes for memory in the second before, if process 1 has a hard limit on its CPU time, if it was being traced or a tracer had attached to any process in the 2 s before, or if a command with `--no-services` had left a process running before it started. Linux does not record who sent a signal, so any other signal to a single process counts as the lease's own.

## Forwarded connections

| when | a connection |
|---|---|
| nothing listens on the port | is reset. In the first 30 s of a lease's services it waits for one of them to listen |
| the lease or the token has ended | is reset. The server checks both before the first byte, every 2 s, and after the container's last byte |
| that check has had no answer for 2 s | stands still, and is reset after 30 s |
| its server or its host dies, or is upgraded | is reset. Later ones go through another server |
| its server freezes | stands still, and is reset after 30 s unless the service has ended its side |
| its container or the lease's shim is killed | is reset |
| the service closes it with input unread | delivers the service's answer, and is then reset |
| the caller has closed it, and the service does not | ends when the caller's kernel forgets it, which Linux does after a minute. What the caller had sent is still delivered |

## Adapters

The entrypoint is [process 1](../../docs/commands.md#process-1) to the task's commands, unless a Compose file says `init: true`. The task starts once the entrypoint has reached the idle command that it is given, or after 10 s, and the health check has passed. Whenever it exits, the task has no score, as its container would have ended under Docker. Once the task has started, that error is `EntrypointEnded`, unless [the host says](../../docs/commands.md#process-1) that the machine ended it, which is a disturbance. The adapters ask the host about that after the verifier or the scorers, so only an exit after that leaves the score.

The session [records](../../docs/commands.md#services) the task's variables, directory and user, and its entrypoint as the service `entrypoint`, so a plain `forklog fork` of it starts that as process 1 too. It records only values that the task's own file or its image has word for word, and so no secret. The adapter gives the rest to each command, in its own forks too, but a plain fork lacks them.

**A failure of forklog's is never scored.** A trial or sample is *disturbed* if its environment or a separate verifier's is refused or does not start, if a call meets any `ForklogError` but `Invalid`, or if your machine cannot store its first 64 MiB of downloads. Every later call then raises that again, a separate verifier's too, even if the agent caught the first. The same goes for a container in which the agent's first user cannot run a shell.

[Stalls](../../docs/outcomes.md#stalls) disturb a trial once they add up to 2 s, since a test's own time limit may have run out. One is enough if a limit ran out that it could have decided, and a second's wait for a fork's room counts too for that. The adapters learn of stalls from their hosts' answers, from the servers' answers and from their own failed calls, and ask once more before a score is final. They send no probes for stalls.

Harbor's directories under `/logs` are made again after each phase, if the agent has removed or replaced them. Its uploads keep modes, links and times in whole seconds, and the image needs `bash`, `/bin/sh`, `mkdir` and `chmod`. A download gives a directory as it was at one moment, so a busy database and its log match. It reads the live files twice. If anything has changed in between, or the directory has over 64 MiB, it saves the workspace and reads that position, and the save counts as the store's latency. The verifier's time does not run during the download of its reward. A download keeps modes and times, and leaves out FIFOs, symlinks that may lead out of the directory, and paths that would have over 3,500 bytes on your machine. A file artifact that is a symlink is not followed. A download may take a third of what its disk has free beyond 128 MiB, since Harbor copies artifacts twice more. Past that its largest files are left out. Past 256 MiB, the middle of a command's output gives way to a line that says so. The trial keeps its score in both cases. An artifact with `exclude` is packed by the image's `tar`, as under Docker.

The Inspect provider runs on asyncio. It reads and writes files with the permissions of the container's user, so the image needs `/bin/sh` and the usual core utilities. Of output past Inspect's limit the end is kept, as under Docker. It has no `connection`.

A checkpoint has what [a session saves](../../docs/commands.md), and an `/etc/hosts` of up to 1 MiB. A fork or a `restore` starts with an empty `/dev/shm` and a new `/etc/hostname` and `/etc/resolv.conf`.

An entrypoint may start the task's services, or overwrite the agent's work with seed data. So if the task has one, those three need `entrypoint=True` to run it again, or `entrypoint=False` to go without it. If it ends before a fork has started, the call raises `Invalid` with its output, and changes nothing. If it ends later, that fork's calls raise `EntrypointEnded`, and the trial goes on. After the trial's own `restore`, its end takes the score away, as the first one's would.

## Python's retries

A call that gets `unavailable`, or loses its connection, is sent again with the same key to the next server. So is one whose server stops answering `/healthz` for 3 s, and a call about a command that has had no answer for 25 s, as can happen behind a load balancer. Import, export, `pull`, `du`, `gc` and `check` start again after a silence of twice the `timeout`, and each time allow four times as long. A call that waits for a mount to save goes on for as long as the upload advances. Otherwise, once `timeout` has passed it raises `Unavailable`, and the outcome is unknown: call again with `key=error.key`. To survive a crash of the trainer, or the cancellation of a `resume` or `spawn`, pass a `key=` of your own. Repeating the call then returns the same mounts, which would otherwise stay held, unless they have a `ttl`. A child whose lease has ended since keeps its place in the list, with `ended` set and no mount.

## Roll-backs

One commit ends the lease, records the files and grants the new lease, which has the old one's place in a full cluster. With a position it needs nothing of the old host. A refusal changes nothing, with one exception: a call that waits for a full `--host` ends its old lease at once, unless it has `--same-session`, since another call may be waiting for that one's host.

A new session has the old one's labels, limits and startup. If the checkpoint's session started at the same position as the lease's, as its own and its siblings do, the new one starts there too, and has the steps up to the checkpoint as one fast-forward merge. So its `diff` is that of a child that was never preempted. If that start has been trimmed, and no ancestor has it, the call is `trimmed`.

`--same-session` is `held` if the session has been resumed or merged into since the lease, so it undoes only that lease's writes. They stay readable at their positions.
