# Building Dockerfiles with no Docker

## The problem

Tried on public task sets, forklog accepted 1 of Harbor's 88 adapter templates and 8 of Inspect's 41 evals that use a sandbox. Nearly all the others had a Dockerfile and named no image. Even a file of one `FROM` line was refused.

## Decisions

Only the chosen design was built. The alternatives were judged by reading, and have no numbers.

**The builder runs on the leader of shard 0.** Python then needs no binary, and the builds that want one step meet in one process, so a lock in memory lets one of them take it. The other design was a streamed `POST` on whichever server got it, which would need a lock between servers. Safety does not rest on the lock: two leaders that take one step each make a right base. The cost is that one server leads every build.

**Progress is polled, as a command's output is.** The caller repeats the whole request, so a new leader can start the build from that call alone, and the cache skips what is done. Nothing about a running build is stored.

**Every instruction makes a base.** Settings could have waited in memory for the next `RUN`, which would save two commits for each `ENV`. But then a step would not be a function of its parent's id, and `cached` would have no meaning for it.

**The cache is the table of keys that imports already have.** A step's digest is its base's key, in a form that no caller's key has, so the entry is made and deleted with the base. One new row marks a base as a step, for listings.

**The named result is a base apart from the last step.** The first plan named the last step itself. A base can have several names and lists only one, so freeing the cache could not have told which steps were in use.

**`COPY` edits the stored tree.** Through `put` it would need a host, would carry every byte in 512 KiB calls, and would lose times, hard links and each file's owner. `COPY --from` now pins its source and copies no data. The context's bytes are stored again, because a client builds that tree and could claim any hash: reading them checks the hashes that went into the key.

**`ADD` uses the image's own programs,** in a container whose output alone is copied out. A server that fetched URLs would reach what no container may. The cost is that an image with no `tar` or no `curl` fails, with a message that says so. An archive that lists `tmp/a` and not `tmp` would have changed the mode of `/tmp`, so tar runs under a umask that marks the directories which it only implies.

**The parser is our own.** The source of `parse-dockerfile` 0.1.9 finds a here-document only at the start of a `RUN`, and only one, so `RUN cat > f <<EOF` would have had its body read as instructions. It also leaves quotes and variables to its caller, which is most of the work.

**The server turns `.dockerignore` into regular expressions,** which both clients apply. Ignored secrets then never leave the caller's machine, and Docker's rules are written once.

**Builds that wait for a step share its failure.** Otherwise the last of 64 would hear of it only after 64 runs.

## Measurements

These are of a debug build on one 32-core machine with a load average of 50 to 70, on a busybox image. Each is the median and the worst of five runs, or of three for a step.

| seconds | no store latency | `--profile s3` | goal |
|---|---|---|---|
| a cached build of six steps with a small context, from Python | 0.03, 0.04 | 0.36, 0.41 | 0.5 |
| the same from the command line | 0.14, 0.19 | 0.49, 0.54 | 0.5 |
| a new `ENV` | 0.00, 0.01 | 0.13, 0.13 | 0.3 |
| a new `COPY` of one file | 0.00, 0.01 | 0.14, 0.18 | 0.3 |
| a new `RUN echo` | 0.12, 0.16 | **0.57, 0.57** | 0.3 |

A `RUN` misses its goal on S3's latency. By reading, it waits for about a dozen round trips in a row: the parent's mirror, the create, the resume, the command's confirmation, the pause, the pin with its fold, and the new base. Keeping one lease across the `RUN`s of a stage would save the first half. That was not tried, since a step's background processes must end before the next begins, and only the end of a lease does that today.

Under `--profile s3`, `COPY` of 10,001 random files of 310 MB in all took 4.9 s in one run. Cached, it took 1.4 s from the command line and 3.2 s from Python, which sends every byte again.

## Public Dockerfiles

| source | files | refused |
|---|---|---|
| ucsb-mlsec/terminal-bench-env | 3,579 | 1, for the form of its `FROM` |
| inspect-evals 0.28.0 | 141 | 0 |
| harbor-framework/adapters | 102 | 8: six have a template's placeholder for a line, and two have no `FROM` |
| jessfraz/dockerfiles | 206 | 13: `MAINTAINER` 11, `STOPSIGNAL` 2 |
| moby/buildkit | 61 | 34: `RUN --mount` 14, `COPY --link` 2, `ADD` of a repository 2, and 16 others, mostly its parser's test files |

`MAINTAINER`, `STOPSIGNAL` and `RUN --mount=type=cache` are the next to add.

## Task sets

Each template's files went through the adapter's own reader and `build --dry-run`, with placeholder lines taken out. None was built, since their images were out of reach.

Of Harbor's 88 templates, 70 are accepted, where the goal was 72. Seven have several services, three have other volumes or privileges, two need a GPU and one needs host names. Five cannot be judged as templates: two have no Dockerfile, one has no `FROM`, and two have a Compose file that does not load as it stands.

Of Inspect's evals, 18 have only files that are accepted, and four more use the default sandbox. Four are accepted in part. Six have no files that can be read before they run, and were not judged. So the goal of 27 is not shown.
