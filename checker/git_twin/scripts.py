"""The shell commands that seeds are made of. Many fail for want of a file, alike on both sides.

Plain git must give the same answer however long each command takes, and that shapes them. It
compares times in whole seconds, so an edit either gives a size that the file never had, or is
known to keep the size. Commands that show a stale `stat` as a change follow a refresh.

| variable | is |
|---|---|
| `F`, `G` | files that exist |
| `D` | a directory that exists |
| `P` | a path that may exist |
| `B` | a bare name |
| `N` | a number that only grows |
| `T` | a time long ago that no file has had |
| `R` | a branch |
"""

PARENT = 'mkdir -p "$(dirname "$P")"'
REFRESH = "git update-index -q --ignore-submodules --unmerged --refresh"

WRITE = 'seq $N >"$F"'
OVERWRITE = 'printf $N | dd of="$F" conv=notrunc,nocreat status=none'
CREATE = f'{PARENT}; seq $N >"$P"'
CHMOD = 'if [ -x "$F" ]; then chmod -x "$F"; else chmod +x "$F"; fi'
TOUCH = 'touch -d @$T "$F"'

FILE_EDITS = (WRITE, OVERWRITE, CHMOD, 'seq $N >>"$F"', 'rm "$F"', TOUCH)
"""These change the file `F` and nothing else."""

# Git warns of a linked or malformed .gitattributes each time that it has to read a racily clean
# file, which depends on timing.
_SPARE_ATTRIBUTES = 'case "${}" in *.gitattributes) exit; esac'

EDITS = (
    *FILE_EDITS,
    WRITE,
    OVERWRITE,
    *[CREATE] * 4,
    'mkdir -p "$P"',
    f'{_SPARE_ATTRIBUTES.format("F")}; sed -i "1s/^/$N /" "$F"',
    'seq $N >"$F.tmp"; mv "$F.tmp" "$F"',
    'cp -p "$F" "$F.tmp"; mv "$F.tmp" "$F"',
    ': >"$F"',
    'touch -d @$((T * 2)) "$F"',
    # Git would wait for ever to read its rules from a pipe.
    'case "$F" in *.git*) exit; esac; rm "$F"; mkfifo "$F"; git status -s; rm "$F"',
    'truncate -s +$N "$F"',
    'rm -r "$D"',
    'rm -r "$D"; seq $N >"$D"',
    'rm "$F"; mkdir "$F"; seq $N >"$F/$B"',
    'rm "$F"; mkdir "$F"',
    f'{_SPARE_ATTRIBUTES.format("G")}; mv -T "$F" "$G"',
    f'{PARENT}; mv -T "$F" "$P"',
    f'{PARENT}; mv -T "$D" "$P"',
    'mv -T "$D" moved && seq $N >"moved/$B"; mv -T moved "$D"',
    'mv -T "$D" "$D.real" && ln -s "$(basename "$D").real" "$D"',
    f'{PARENT}; ln -fT "$F" "$P"',
    'ln "$F" .git/link && seq $N >.git/link; rm -f .git/link',
    f'{PARENT}; ln -sfT "$B" "$P"',
    f'{_SPARE_ATTRIBUTES.format("F")}; ln -sfT "$B" "$F"',
    'seq $N >"$D/$B"; touch -d @$T "$D"',
    'touch -r "$D" "$HOME/time"; seq $N >"$D/$B"; touch -r "$HOME/time" "$D"',
    'git init -q --template= "$D/nested"; seq $N >"$D/nested/$B"',
    'git clone -q --template= --no-checkout --no-hardlinks . "$D/clone"; git add "$D/clone"\n'
    'git status -s; rm -rf "$D/clone/.git"',
    'git init -q --template= "$D"; git status -s; rm -rf "$D/.git"',
)

_NEW_RULES = tuple(
    f"echo {rule} {into}"
    for rule in ('"$B"', '"$B/"', '"!$B"', "'*.o'", '"/$F"')
    for into in ('>"$D/.gitignore"', ">>.gitignore", ">.git/info/exclude", '>"$XDG/ignore"')
)
IGNORES = (
    *_NEW_RULES,
    *['rm -f "$D/.gitignore" .gitignore .git/info/exclude "$XDG/ignore"'] * 3,
    """echo '*' >"$D/.gitignore"; git status -s; echo '#' >"$D/.gitignore\"""",
    'echo "$B" >"$D/.gitignore"; git add -f "$D/.gitignore"',
    "git checkout -- .gitignore",
    """echo "$B -diff" >.gitattributes""",
)

STATUS = "git status --porcelain=v2"
# Scripts count on `git status` to refresh the index for the plumbing that follows.
PLUMBING = "git status -s; git diff-files --name-status; git diff-index --name-status HEAD"
LOOKS = (
    PLUMBING,
    "git status",
    "git status -s",
    "git status -s -uall",
    "git status -s -uno",
    "git status -s --ignored",
    "git status -s --ignored=matching -uall",
    "git status -vv",
    "git -c core.ignoreCase=true status -s",
    'git status -s -- "$D"',
    'git -C "$D" status -s',
    "git --no-optional-locks status -s",
    "git diff",
    "git diff --stat",
    "git diff HEAD",
    "git diff HEAD --name-status",
    "for i in 1 2 3 4; do git diff @ --name-status; done",
    '"$(git --exec-path)/git-diff" HEAD --stat',
    'git diff --stat "$F"',
    "git diff HEAD~ --stat",
    'git diff $R -- "$D"',
    "git diff --cached --name-status",
    "git diff --quiet",
    "git diff-files -p",
    "git diff-index -p HEAD",
    "git -c alias.changes='diff HEAD' changes --stat",
    "git ls-files -m -d",
    "git ls-files -o --exclude-standard",
    "git ls-files -o --directory --exclude-standard",
    "git grep --threads=1 -c 1",
    "git grep --threads=1 --untracked -l 2",
    "git add -A -n",
    "git clean -nd | sort",
    "git commit -a --dry-run --short",
    "git describe --always --dirty",
    "git stash create",
)

COMMANDS = (
    *['git add "$F"', "git add -A", "git add -A; git commit -qm $N", "git commit -am $N"] * 2,
    "git add -u",
    'git add "$D"',
    'git add -f "$F"',
    'git add -N "$F"',
    f'{WRITE}; git -c core.ignoreStat=true add "$F"',
    'git add --chmod=+x "$F"',
    "git add --renormalize .",
    "yes | git add -p 2>&1 | grep -c '^diff'",
    "git commit -m $N",
    'git commit -m $N -- "$F"',
    "git commit -a --amend -m $N",
    'git rm "$F"',
    'git rm -r --cached -f "$D"',
    'git mv "$F" "$P"',
    'git mv "$D" "$P"',
    "git checkout -q .",
    'git checkout -q $R -- "$D"',
    'git restore "$F"',
    'git restore --staged "$F"',
    "git checkout -qB $R",
    "git checkout $R",
    "git checkout -f $R",
    "git switch --detach $R",
    "git init -q --template= .",
    "git reset",
    "git reset HEAD~",
    "git reset --hard",
    "git reset --hard $R",
    f"{REFRESH}; git reset --keep $R",
    f"{REFRESH}; git reset --merge",
    "git read-tree HEAD",
    "rm .git/index; git reset -q",
    "git clean -fdq",
    "git clean -ffdxq",
    "git stash",
    "git stash -u",
    "git stash --keep-index",
    "git stash pop",
    "git stash; git status -s; git stash pop --index",
    "git checkout -m $R",
    # The second conflict is resolved and staged from git's record of the first.
    f"""export GIT_CONFIG_PARAMETERS="'rerere.enabled=true' 'rerere.autoUpdate=true'"
    git add -f "$F"; git commit -qam $N; {WRITE}; git stash -q; seq $N | tac >"$F"
    git commit -qam $N; git stash apply -q; echo resolved >"$F"; git rerere; git reset -q --hard
    git status -s; git stash pop -q; git status -s; rm -rf .git/rr-cache""",
    "git merge --no-edit $R",
    "git cherry-pick $R || git cherry-pick --quit",
    "git revert --no-edit HEAD || git revert --quit",
    "git rebase -q $R || git rebase --quit",
    'git diff --binary >"$HOME/patch"; git checkout -q .; git apply "$HOME/patch"',
    'git update-index --assume-unchanged "$F"',
    'git update-index --skip-worktree "$F"',
    f'git update-index --assume-unchanged "$F"; {WRITE}; git status -s\n'
    'git update-index --no-assume-unchanged "$F"',
    f'git update-index --skip-worktree "$F"; {WRITE}; git status -s\n'
    'git update-index --no-skip-worktree "$F"',
    "git ls-files -z | git update-index -z --no-assume-unchanged --stdin",
    "git ls-files -z | git update-index -z --no-skip-worktree --stdin",
    "git update-index --really-refresh >/dev/null; true",
    "git update-index --index-version 4",
    "git update-index --index-version 2",
    'touch -d @$T "$F"; git diff-files --name-only -- "$F"',
    # A formatter names each file as it changes it, and git has started long before.
    *(
        f'(sleep 0.1; {WRITE}; echo "$F") | git {command} --pathspec-from-file=-'
        for command in ("add", "commit -m $N", "checkout", "stash push")
    ),
    # What pre-commit does around its hooks.
    'git diff-index --ignore-submodules --binary $(git write-tree) -- >"$HOME/patch"\n'
    'git checkout -q -- .; git diff; git apply --whitespace=nowarn "$HOME/patch"',
)

SETTINGS = (
    "core.fileMode=false",
    "core.symlinks=false",
    "core.trustctime=false",
    "core.checkStat=minimal",
    "core.preloadIndex=false",
    "core.fsmonitor=",
    "core.untrackedCache=false",
    "core.excludesFile=.git/more-ignored",
    "status.showUntrackedFiles=all",
    "status.showUntrackedFiles=no",
    "diff.autoRefreshIndex=true",
    "diff.ignoreSubmodules=all",
    "index.skipHash=true",
    "index.threads=2",
)

WRAPPERS = (
    'env -i PATH="$PATH" git',
    "GIT_DIR=.git git",
    "GIT_OPTIONAL_LOCKS=0 git",
    'git --git-dir="$PWD/.git" --work-tree="$PWD"',
    'git --work-tree="$D"',
    'git -C "$D"',
    "unshare -Urpf git",
)
"""Other ways to start git."""

CACHING = (
    "git -c core.untrackedCache=true status --ignore-submodules",
    "git -c core.untrackedCache=true -c core.fsmonitor= status --ignore-submodules",
    "git -c core.untrackedCache=keep -c core.fsmonitor= status --ignore-submodules",
    "git -c feature.manyFiles=true status --ignore-submodules",
    "git update-index --untracked-cache; git status --ignore-submodules",
    "git update-index --no-fsmonitor; git status --ignore-submodules",
    "git update-index --fsmonitor; git status --ignore-submodules",
)
"""These run only in the workspace, since an untracked cache would make the twin less than right."""

WRAPPED = ("status -s", "status -s", "add -A", "add -u", "diff HEAD --stat", "reset -q")

_CHANGE = f"{WRITE}; {CREATE}"
_STAGE = "git status -s; git add -A; git diff --cached --name-status"
# Whether git comes to a closed directory inside an untracked one depends on the order of `readdir`.
_STATUS_IN_ANY_ORDER = "git status -s 2>&1 | grep -v 'could not open directory' | sort"

DETOURS = (
    f'cp -p .git/index "$HOME/index"; {_CHANGE}; export GIT_INDEX_FILE="$HOME/index"; {_STAGE}',
    f"cp -p .git/index .git/other; {_CHANGE}; (export GIT_INDEX_FILE=.git/other; {_STAGE})\n"
    'seq 1 $N | tac >"$G"; mv .git/other .git/index',
    "cp -p .git/index .git/saved-index",
    "cp -p .git/saved-index .git/index.new && mv .git/index.new .git/index",
    "cat .git/index >.git/copy; touch -r .git/index .git/copy; mv .git/copy .git/index",
    f'cp -a .git "$HOME/git"; {_CHANGE}; git status -s; rm -rf .git; mv "$HOME/git" .git',
    f"cp -a .git .git2; {_CHANGE}; git --git-dir=.git2 --work-tree=. status -s; rm -rf .git2",
    f'mv .git .real; echo "gitdir: .real" >.git; {_CHANGE}; git status -s; rm .git; mv .real .git',
    f"mkdir copy; cp -a .git copy; (cd copy; {CREATE}; git status -s); rm -rf copy",
    f'cp -a . "$HOME/copy"; (cd "$HOME/copy"; {_CHANGE}; {_STAGE}); rm -rf "$HOME/copy"',
    f'mkdir "$HOME/tree"; git --work-tree="$HOME/tree" status -s; rmdir "$HOME/tree"; {_CHANGE}',
    'git config core.worktree "../$D"; git status -s; git config --unset core.worktree',
    f"git clone -q --template= . clone; (cd clone; git status -s; {_CHANGE}; {_STAGE})\n"
    "rm -rf clone",
    f"git worktree add -q --detach tree; (cd tree; git status -s; {_CHANGE}; {_STAGE})\n"
    "git status -s; rm -rf tree; git worktree prune",
    """unshare -Urm sh -c 'mount -t tmpfs none "$D"; seq $N >"$D/$B"; git status -s'""",
    """seq $N >"$HOME/over"; unshare -Urm sh -c 'mount --bind "$HOME/over" "$F"; git status -s'""",
    f'chmod 0 "$D"; {_STATUS_IN_ANY_ORDER}; chmod 755 "$D"',
    f'chmod 311 "$D"; seq $N >"$D/$B"; {_STATUS_IN_ANY_ORDER}; chmod 755 "$D"',
    f"touch .git/index.lock; {_CHANGE}; git status -s; rm .git/index.lock",
    f"chmod 555 .git; {_CHANGE}; git status -s; chmod 755 .git",
    # The index is swapped under git, whose every answer must be that of one index or the other.
    f"""look() {{ git --no-optional-locks status -s 2>/dev/null | cksum; }}
    {_CHANGE}; cp -p .git/index .git/one; one=$(look)
    git add -A; cp -p .git/index .git/two; two=$(look)
    for i in 1 2 3 4 5 6 7 8; do
        for it in one two; do cp -p .git/$it .git/next; mv .git/next .git/index; done
    done &
    for i in 1 2 3 4 5 6; do look; done | grep -v -e "$one" -e "$two"; wait""",
)
"""Other indexes, git directories and work trees, and work trees that are partly out of sight."""

HOOKED = (
    ("pre-commit", "git commit -am $N"),
    ("pre-commit", "git commit --allow-empty -m $N"),
    ("post-commit", "git commit --allow-empty -am $N"),
    ("prepare-commit-msg", "git commit --allow-empty -am $N"),
    (
        "pre-commit",
        "mv .git/hooks .git/moved; git -c core.hooksPath=.git/moved commit -am $N\n"
        "mv .git/moved .git/hooks",
    ),
    ("post-checkout", "git checkout -f $R"),
    ("post-index-change", "seq $N >added-$N; git add -f added-$N"),
    (
        "pre-rebase",
        "git rebase -q --autostash -f HEAD~ || git rebase --quit\n"
        # Git 2.34 gives a random name to a file that is in the stash's way.
        """find . -name '*.stash.??????' -exec sh -c 'mv "$0" "${0%.*}.$N"' {} ';'""",
    ),
    ("post-commit", "git revert --no-edit HEAD HEAD~ || git revert --quit"),
    ("editor", "GIT_EDITOR=.git/hooks/editor git commit -a -e -m $N"),
    ("step", "git stash -q; git rebase -q -x .git/hooks/step HEAD~ || git rebase --quit"),
)
"""Git commands that run a program in their midst, each with its name under `.git/hooks`."""

HOOK_BODIES = (_CHANGE, f'{_CHANGE}; git add "$F"', f"{_CHANGE}; git status -s", 'rm -f "$F"')

UNMERGED = """git commit -qam $N; git checkout -qB side; seq $N >"$F"; git add -f "$F"
git commit -qm side; git checkout -q -; seq $N | tac >"$F"; git add -f "$F"; git commit -qm ours
git merge side"""

MODES = (
    (
        f'{REFRESH}; git sparse-checkout init --cone; git sparse-checkout set "$D"',
        f"{REFRESH}; git sparse-checkout disable",
    ),
    (
        f"""{REFRESH}; git config core.sparseCheckout true
        printf '/*\\n!%s\\n' "$B" >.git/info/sparse-checkout; git read-tree -mu HEAD""",
        f"{REFRESH}; git sparse-checkout disable",
    ),
    (
        f'{REFRESH}; git sparse-checkout init --cone --sparse-index; git sparse-checkout set "$D"',
        f"{REFRESH}; git sparse-checkout disable",
    ),
    ("git update-index --split-index", "git update-index --no-split-index"),
)
"""How to enter and leave each state of the index that lasts for only a few commands."""

SUBMODULE = """git init -q --template= --object-format=$FORMAT sub
(cd sub; seq 3 >one; seq 4 >two; touch -d @1500000000 one two; git add .; git commit -qm first)
git submodule -q add ./sub sub; git submodule -q absorbgitdirs 2>/dev/null"""

IN_SUBMODULE = (
    "seq $N >sub/one",
    "seq $N >sub/new",
    "git -C sub commit -qam $N",
    "git -C sub clean -fdq; git -C sub checkout -q .",
    "git submodule -q update",
    # These change .gitmodules and stage it in one process.
    "git status -s; git mv sub moved-sub; git status -s; git mv moved-sub sub",
    "git status -s; git rm -qf sub; git status -s; git reset -q --hard; git submodule -q update",
)
