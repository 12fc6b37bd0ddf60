# One question to a line. `answers.json` has what release 0.1.0 answered, on a copy of `objects`.
for id in $main $abroad $later $left $right $picky $rival $preset $heir; do files $id@saved; done
for at in $main@3 $main@4 $main@5 $left@1 $left@3 $abroad@1 one two; do files $at; done
forklog --json list --label role=main
forklog --json log $main
forklog --json log $left
forklog --json create one --label role=main --key create-main
forklog --json create one --label role=abroad --key create-$try
forklog --json fork $main@saved -n 6 --label kind=fork --key fork
forklog --json merge $right@2 --into $left --key cross-left
forklog --json merge $picky --into $main --exclude out --lines --key exclude
forklog --json merge $rival --into $main --key conflict || [ $? = 4 ]
forklog --json merge $preset --into $main --preset code --take-source '*.lock' --key preset
forklog --json merge $gone --into $main --key gone
forklog --json merge $abroad --into $main --key abroad
forklog merge $heir --into $main --key gone || echo "exit $?"
forklog fork $main@1 || echo "exit $?"
forklog gc >&2; forklog --json merge $right --into $left || [ $? = 4 ]
forklog --json merge $picky --into $main
forklog --json merge $heir --into $main
forklog --json merge $abroad --into $main
forklog run $later --takeover -- sh -c 'echo now >> more; cat more'
forklog delete $picky $heir $abroad $right >&2; forklog gc >&2; forklog check >&2
for id in $main $left; do forklog run $id -- sh -c 'find . -type f | sort | xargs cksum'; done
