# Owners, repositories, sparse members and depth

Four faults of 3b355cf's imports and exports gave a wrong result with no error. A fifth killed servers.

## Owners

Every imported file became the workspace owner's. A task whose tests depend on `/etc/shadow` being `root:shadow` scored nothing. Storing every id as it is would break the usual case, where a developer's checkout must belong to the sandbox's user. So the top directory's user and group, each by itself, become the workspace's, which is the rule that a mount already applies to `chown`.

An archive may have no member for its top directory. The first member's owner then stands for it, which is right for `tar -c project` and for `git archive`.

An export used to need `--privileged` for owners. Without setuid bits an owner gives the workspace no power, so it now sets them whenever the kernel allows, and lists the paths where it does not.

## Repositories that lead outside

A linked worktree's `.git` file holds an absolute path. A commit in a session moved a branch of the user's real repository.

| option | verdict |
|---|---|
| Copy the main repository in, and turn the worktree into a clone | It reads outside the directory that the user named, and must merge per-worktree refs, config and index. Refusing, with `git clone` as the hint, is right in every case. |
| Refuse every repository that has worktrees | Agent tools keep worktrees under the repository, and most developers have a sibling one. |
| Rewrite both links as relative paths | Git before 2.48 takes a relative way back as relative to the current directory, and prunes the worktree. |
| A relative `.git`, and the way back under the fixed path | Chosen. It is what `git worktree add` in a session would have written, apart from the relative half. |

We first thought that the way back to a sibling worktree was harmless. But `git worktree repair` writes through it, and would point the user's real worktree at the session. Emptying the file is enough: git skips such an entry.

A tar stream does not say where it was made. The two absolute paths of a worktree are recognised as a pair when they share a prefix and both remainders exist in the import. That needs no source path, so directories and archives share the code, and a repository that was copied before the import is put right too.

Only what a `.git` leads to is examined, and bare repositories outside any work tree. Looking at every directory with `HEAD` and `objects` would have refused or rewritten tracked test data.

The first version let hooks be, since git only reads them. A review pointed out that other tools install hooks wherever `core.hooksPath` says. Refusing every outside path would refuse `/dev/null` and a company's shared hooks, so only a path that ends in a directory of the import is refused.

## Sparse members

The export wrote pax sparse version 1.0 under the file's own name. A reader that does not know the form takes it for a regular file, and unpacked the map as contents.

| option | what busybox does |
|---|---|
| Zeros for all holes | It is right, but `truncate -s 1T` makes a terabyte of output. |
| Pax 1.0 under `GNUSparseFile.0/`, as GNU tar writes it | By the format's design it succeeds, with the file missing and a stray one added. |
| GNU's own member type `S` | It stops with an error. Chosen, with zeros up to 1 MiB a file. |

Reading how GNU tar extracts showed a second fault. It starts every run at a block of the archive, and Python does not, so they agree only on runs of whole blocks. A mount's extents start anywhere, and the export now widens them to 512 bytes.

A zero block used to end an import. A wiped header, or two archives joined with `cat`, lost the rest silently. Now only zeros may follow.

## Depth

Both directions kept the whole path of every name, and opened each directory from the top. For 10,000 nested names of 255 bytes that is 13 GB. A path is now a name and a pointer to its directory, and a cursor moves from one directory to the next through `..`, checking that it arrives where it left. The tar format itself repeats whole paths, so only there does a limit remain.

For 4,000 nested directories, an export took 0.3 s of CPU where it had taken over 36 s, and an import 0.2 s where it had taken some 19 s. It has a price. On a busy machine, importing 100,000 tiny files took a median of 1.87 s against 1.50 s, with about the same CPU time. The likely cause is that the draft of names is built and its git links are checked before any data is read, where the names used to be encoded meanwhile.

A tar export walks twice. Once the status line is sent, a refusal can only be a broken connection, and a job that grows while a slow caller reads would hold the budget's overflow for as long as the caller liked. The first walk refuses and measures, and the second runs in a reservation of fixed size.
