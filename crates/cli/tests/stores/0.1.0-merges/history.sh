# What release 0.1.0 did to make `objects`. It leaves the ids that `questions.sh` uses in `ids.sh`.
edit() { forklog run "$1" -- sh -ec "$2"; }
mkdir -p tree/src tree/out; cd tree
seq 3000 > src/large; seq 9 > src/lines; echo base > src/shared; echo base > out/built
ln src/shared twin; ln -s src/large link; cd
forklog import tree --name one --key import-one
echo more > tree/more; forklog import tree --name two --from one --key import-two
main=$(forklog create one --label role=main --key create-main)
for try in $(seq 99); do
    abroad=$(forklog create one --label role=abroad --key create-$try)
    [ "${abroad:0:4}" = "${main:0:4}" ] && forklog delete $abroad || break
done
later=$(forklog create two --key create-later)

edit $main 'echo main > src/main; seq 20000 > src/folded'
set -- $(forklog fork $main@saved -n 6 --label kind=fork --key fork)
left=$1 right=$2 picky=$3 rival=$4 gone=$5 preset=$6

# A criss-cross, after which the two have two newest common ancestors.
edit $left 'echo 1 > left; ln left left-twin'
edit $right 'echo 1 > right; mv src/large src/moved'
forklog merge $right@2 --into $left --key cross-left
forklog merge $left@2 --into $right --key cross-right
edit $left 'echo 2 > right'
edit $right 'echo 2 >> left'

# The excluded path keeps its earlier ancestor.
edit $picky 'echo picky > out/built; echo 1 > picky; sed -i s/1/one/ src/lines'
edit $main 'sed -i s/9/nine/ src/lines'
forklog merge $picky --into $main --exclude out --lines --key exclude
edit $picky 'echo 2 > picky'

edit $rival 'echo rival > src/lines'
forklog merge $rival --into $main --key conflict || [ $? = 4 ]
edit $preset 'echo preset > preset'
forklog merge $preset --into $main --preset code --take-source '*.lock' --key preset

# The ancestor of the heir and of main is then a position of a deleted session.
edit $gone 'echo 1 > gone; seq 7 9000 > gone-large'
heir=$(forklog fork $gone --key heir)
forklog merge $gone --into $main --key gone
forklog delete $gone
edit $heir 'echo 2 > gone'

# Another shard's family, whose packs main pins.
edit $abroad 'echo 1 > abroad; seq 3 9000 > abroad-large'
forklog merge $abroad --into $main --key abroad
forklog trim $main --before 3
forklog gc

# A second term, with slots after the checkpoint and a lease that is never released.
forklog cluster restart server-0
edit $abroad 'echo 2 > abroad; rm abroad-large'
cd "$(forklog resume $later --key resume)"; echo saved > more; forklog sync; cd
forklog cluster kill host-0
forklog cluster down
for id in main abroad try later left right picky rival gone preset heir; do
    echo "$id=${!id}"
done > ids.sh
