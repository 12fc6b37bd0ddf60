# How a session starts

**The problem.** A task is more than its files. In a trial with a working directory, a variable, a web server and PostgreSQL, all 16 forks had none of them, because the adapter kept those and the session did not. [Running processes are not forked](forking-processes.md), so the session has to know how to start them again.

**The design.** A session has one row with its variables, directory, user and services. A fork copies it, with its own changes, and it never changes afterwards. The lease's shim starts the services.

| question | options | choice |
|---|---|---|
| Where is it stored? | Once for each family, under its hash; or in each session. | In each session. A shared row would live as long as its family, and `fork --env SEED=n` would leak one for each fork. The price is a limit: 16 KiB, and 4 MiB for one fork. |
| How does the host learn of it? | With the mount; or with each call. | With each call, as the limits travel. A host's upgrade then has nothing to hand over, and a shim that replaces a killed one cannot start without it. |
| When do services start? | With the mount; or with the first command or connection. | The latter. A mere resume must change no file, and a secret has to arrive first. |
| How does a service get a secret? | From the first command's variables; or from a call of its own. | A call, `services`. The first command may be an adapter's own, with another `PATH`, and two commands may race to be first. |
| Is a service a command with a fixed key? | Yes, which needs no new code; or no. | No. A command's end takes the evidence of damage and of a killed container, which is told only once. A service that nobody watches would swallow it, and the next command would be scored. |
| Is it a shell command? | Only that; or a list of arguments. | A list, which the flag fills with `/bin/sh -c`. An entrypoint must run with no shell between, since some shells drop variables such as `discovery.type`. |
| Is it started again when it exits? | As a supervisor would; or never. | Never. An entrypoint may seed a database over the agent's work. |
| When is its failure an error? | In a session's first lease; or while the files are the base's and no command has run. | The latter. A fork's first lease has an agent's files, and an agent that could cause an error could void its own 0. |

The first command of such a session waits for up to 1 s to see a service fail. On a debug build, with the `s3` profile and a load of 117, it took 1.19 s, and the next 0.05 s. Forks of a session that has been worked in do not wait, and nor do the adapters, which watch the entrypoint themselves.

**What the adapters record.** Tracing each value through Compose's interpolation and Harbor's templates would need a case for each of their features, and a missed case would store a secret. Instead a value is recorded only if the task's own file, or its image, has it word for word. A literal that is spelt with an escape is thereby left out, which costs a plain `forklog fork` that value. The adapters still send everything with each of their own calls, so their forks never depend on the rule. For that reason the change deleted almost none of their code.

**`/etc/hosts`.** It is a mount of the container's, as under Docker, so no session saves it. Making it a file of the workspace would put a change in every session's `diff`. So a trial's checkpoint reads it, and each fork writes it back before the entrypoint runs, with a command that starts no service. That command became `exec --no-services`, which also lets one look at a kept trial without running its entrypoint. `/etc/resolv.conf` is not carried, since it belongs to the host.
