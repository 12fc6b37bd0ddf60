# One question to a line. `answers.json` has what the writer answered, with its git hook off.
for id in $old $main $abroad $primed $dirty $left $right $idle $heir; do files $id@saved; done
for at in $main@20 $main@25 $left@$left_at $abroad@1 repo; do files $at; done
forklog --json list --label role=main
forklog --json list --label kind=fork
forklog --json log $main
forklog --json log $right
forklog --json create repo --label role=main --key create-$try
forklog --json create repo --label role=old --key create-old
forklog --json fork $main -n 6 --label kind=fork --key fork
forklog --json merge $right --into $left --exclude out --key exclude
forklog --json merge $left@$left_at --into $right --preset code --key preset
forklog --json merge $gone --into $main --key gone
forklog --json merge $abroad --into $main --key abroad
for refused in "fork $main@19" "create gone" "delete repo" "fork $main --key gone"; do forklog $refused || echo "exit $?"; done
for id in $old $main $primed $dirty $left $right $idle $heir $abroad; do forklog run $id --takeover -- sh -ec 'git status -suall; git -C inner status -s; git log --format=%s; git fsck'; done
forklog run $primed -- sh -ec 'echo Doc > docs/readme; echo new > src/deep/new; git status -suall; git add -u; git diff --cached --stat'
forklog --json merge $heir --into $main
forklog merge $right --into $left --exclude .git --take-source out --keep-target right >&2; forklog cat $left right; forklog cat $left out/built
forklog delete $heir $abroad $right $idle >&2; forklog gc >&2; forklog check >&2
for id in $old $main $left; do forklog run $id -- sh -c 'find . -type f ! -path "*.git/*" | sort | xargs cksum'; done
