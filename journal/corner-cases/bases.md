# Imports, builds and patches

These are the rules of release 0.8 that lie below [the manual](../../docs/images.md), with their reasons.

## Repositories that lead elsewhere

Git in a session must never reach the repository that was imported. So an import is refused, with the file and a remedy, if any of these leads outside `DIR`: a `.git` file or symlink (a linked worktree or a submodule imported alone), `commondir`, `core.worktree`, `objects/info/alternates` (`git clone --shared` or `--reference`), or a symlink in a git directory other than `hooks`, `info` and `description`. An absolute path is inside only if it starts with the [fixed path](../../docs/sandbox.md), so `--at "$PWD"` admits a tree whose repositories name each other. Hooks may be elsewhere, but not at an absolute path that ends in a directory of `DIR`. A plain `git clone` can always be imported. A bare repository inside a work tree is taken for the project's test data, and is not examined.

Linked worktrees of a repository in `DIR` are put right in the base, and never in `DIR`:

- A worktree inside `DIR` gets a relative path in its `.git` file, and the repository points back to it under the workspace's [fixed path](../../docs/sandbox.md).
- For a worktree outside `DIR`, the file `.git/worktrees/NAME/gitdir` is emptied, so git no longer lists it. Its branch stays.

## Shared layers

If any base in the [namespace](../../docs/security.md) already has a layer, that layer is neither unpacked nor stored again, wherever it comes in the new image and however it is compressed. It is unpacked once more, and still not stored, if only another token's `forklog import` or a release before 0.6 has read it. A pull shares only with other pulls, so that no import can change what it gives. A new layer shares the chunks that it has in common with those bases. Deleting one image never harms another, and a layer is deleted with the last image that has it.

- As in the image itself, a file that an upper layer deletes is still stored. No path leads to it, but a token that may read the base's chunks can fetch it.
- A stream, such as an HTTP body or a pipe, has to be sent whole. A known layer in it is skipped only if it is compressed as it was before; otherwise it is read, and its data is shared.
- An import first checks that the [packs](../../docs/architecture.md#terms) which it would share are in the store, and stores the data again for any that is missing. It ends by reading all that it shares from the store, and fails with `corrupt` if any of that is damaged. `--no-share` stores every byte afresh: after `forklog check` finds damage, `forklog import DIR --from NAME --name NAME --no-share` replaces the base.
- Imports that run at the same time do not share with each other, as pulls do. Import one image of a set first.

## How a host serves an `--image`

[`exec --image BASE`](../../docs/commands.md#exec) gives a container its root from a read-only mount of the base. Files are fetched as they are read, through the host's cache, and every chunk is checked against its hash.

Each lease has its own mount, so no lease's wait for the store, or damage that it meets, changes another's [outcome](../../docs/outcomes.md). A host's leases share the fetched data, but the kernel caches its pages once for each lease.

The base can be deleted while leases use it. Its data then stays in the store until every family that has run a command in it is deleted too.

## Failures

| | |
|---|---|
| a command fails | The build is `invalid`, with the line and the last output. The step's session is deleted, and the steps before it stay cached |
| a host is lost | Its step runs again on another, up to three times, and then the build is `interrupted` |
| the store, a registry or every host is away | The build goes on once they are back. Its caller hears `unavailable` meanwhile, and gives up after its `--timeout` |
| the server is lost | The caller's next call starts the build on the next leader, where the finished steps are cached. Under `--no-cache` they all run again |
| the caller is interrupted | The build stops, unless it has just given its name, and then it succeeds |
| the caller is killed, or its token expires | The build gives no name. After a minute it stops, and its context is deleted. A token that expires just as the name is given makes it `unavailable`, since the name may have moved |
| both the server and the caller are lost | After a minute the next leader deletes the build's session and its context |

All builds are led by the server that leads shard 0, up to 512 at once, with 32 MiB of requests. However many others there are, each namespace may have 8, with 512 KiB.

Past these limits a build is `invalid`:

| | at most |
|---|---|
| a Dockerfile | 512 KiB, 1,000 instructions, and 16,384 words apart from commands for a shell |
| variables | 4,096 of 256 KiB in all. Stages pass on 1 MiB of `ARG`s in all |
| filling in variables | 64 MiB copied or compared. A form such as `${A#PATTERN}` counts its value and 2 KiB for each byte of the pattern |
| an archive for `ADD` | 64 GiB, once it is decompressed |
| a `.dockerignore` | 64 KiB of patterns, or less if they have over 120 different characters |

## Harbor and Inspect

A Harbor task that has no `docker_image` is built from its `environment` directory, and so is any task under `--force-build`. If it has both a `docker_image` and a Compose file with a `build`, it is built only if the registry says that there is no such image. Inspect takes a Dockerfile as its sandbox's configuration, or a Compose file whose service has a `build`. If that service also names an `image` that the cluster has, that base is used and nothing is built. The bases get names that start with `built/`.

A build has the network `out`, as under Docker. If its task has no network, it has the cluster's default, and under Harbor's `--ek offline=true` none.

Both take a Compose file of one service, whose `build` may have `context`, `dockerfile`, `args`, `target` and `network: none`. Harbor's own mounts of the log directories may be listed as `volumes`. A task that asks for several services, other volumes, a GPU or privileges is refused, with the reason, and gets no score. Nor does one whose build fails.

## Who may move a name

Client tokens of one namespace are not isolated from each other: any of them can delete any of its sessions. But none can choose the files that another's import or pull gives:

- **Keys.** An import in progress can be written or finished only with its `key`. If another token guesses that and finishes first, the import is `key_reused`, unless both sent archives with the same files. So `forklog import --key` must be repeated with the same token, since it builds the tree itself.
- **Layers.** An import's tree can name only its own data and that of bases in its namespace. It takes a stored layer on trust only if a server, an admin or the same token read that layer. Otherwise it reads the layer again, and shares its chunks, whose hashes it checks.
- **Names.** A name that another token's pull has given moves only by a pull of the same reference, or by an admin, even once its base is deleted. Anything else is `denied`. No release before 0.6 recorded pulls, so each image from then counts as pulled under its own name. Any token can move any other name, so use ids where that matters.

## Patches

- Binary files are in it. So are text files over 2 MiB, in binary form.
- `.git`, and files that `.gitignore` or `.git/info/exclude` ignores, are left out. A tracked file is never ignored. `core.excludesFile` and `core.ignoreCase` play no part. Outside any repository, the rules leave out only added files.
- What a sparse checkout hides, or what is marked `assume-unchanged` or `skip-worktree`, stays as the index has it.
- Of a submodule, a linked worktree or any other repository inside a work tree, only the commit is recorded. To get its files, name it: `forklog diff S -p -- DIR`. One with no commit counts as a plain directory.
- Line ends and `ident` are converted as the attributes and `core.autocrlf` say. Only the repository's own settings count, with what they include by a relative `include.path`. As in git, a file that its index vouches for stays as it was staged, whoever owns the mount. So does a file of the first tree that has the very bytes of its blob, as a clone would have it.
- A patch that cannot be given is refused before any of it is printed, with the file's name. That is so for a file of 1 GiB or more, which git could not apply; for a changed file with `working-tree-encoding`, with `filter=lfs` or a filter that the repository defines, or with over 32 MiB to convert; for a CRLF file under `text=auto` whose staged blob is in another repository, or over 512 KiB larger than the file; for a marked file with other files in its way; for an index that is damaged or has over 64 MiB; and for new contents that only git's index has.
- Paths start at the workspace's root, and those after `--` may also be given under the fixed path, as in `/workspace/src`. For a repository in `DIR/`, run `forklog diff S -p -- DIR | git apply -p2` in a clone of it.
- With `--json`, what is left out is still listed, with an empty patch. So is, with its patch, a path that only git sees change, as after `git add -f`. A large file is listed once for each piece of its patch.

## Checking the store

```sh
forklog check       # every base and session
forklog check S     # one family
```

`check` reads from the store, past every cache, each chunk that a base, a cached step of a build, a retained position or a possible merge ancestor needs, and checks its hash. It also reads each shard's log and checkpoint as a new leader would, and asks whether the data that one family uses of another is kept for it. `check S` does that for the shard of `S`. It is safe while the cluster works. It exits 1 if anything is missing or damaged, and lists `problems`, each with a shard, base or position that is harmed and, where it can tell, the file. Each session that shares the damage is named, at its first position that does. After 100 problems it lists one for each further base or session, and at 2,000 it stops. If it left any out, a last problem, at `more`, says so. One server does all the reading, so the time grows with the live bytes. It runs one check of everything and two of families at a time, and others wait.
