# What the first release of format 2 did to make `objects.tar.gz`, on a cluster of 256 shards. It
# leaves the ids that `questions.sh` uses in `ids.sh`. `run` had that release's git hook on.
edit() { forklog run "$1" -- sh -ec "$2"; }
prime='git status -s; sleep 1; git status -s; git status -s'
mkdir -p tree/src/deep tree/docs; cd tree
seq 3000 > src/large; seq 9 > src/lines; echo deep > src/deep/file; echo doc > docs/readme
echo out/ > .gitignore; ln src/lines twin; ln -s src/large link; truncate -s 1M sparse
git init -q --template=; git add src docs .gitignore link; git commit -qm first
git init -q --template= inner; echo inner > inner/file; git -C inner add .; git -C inner commit -qm inner
cd
forklog import tree --name repo --refresh-git-index --key import-old
old=$(forklog create repo --label role=old --key create-old)
echo more > tree/more; forklog import tree --name repo --from repo --key import-new
forklog import tree --name gone --at /srv/app --key import-gone
forklog delete "$(forklog create gone)" gone

# The number of shard 255 begins with the byte that marks a reference in a checkpoint.
for try in $(seq 9999); do
    main=$(forklog create repo --label role=main --key create-$try)
    [ "${main:0:5}" = s-ff- ] && break
    forklog delete $main
done
abroad=$(forklog create repo --label role=abroad --key create-abroad)
[ "${abroad:0:5}" != s-ff- ]

edit $old "$prime; echo edited >> src/lines; echo new > src/deep/untracked"
edit $main "mkdir out; echo built > out/built; $prime; cd inner; $prime"
edit $main 'for n in $(seq 30); do seq $n 300 > out/record; sync out/record; done; git status -s'
set -- $(forklog fork $main -n 6 --label kind=fork --key fork)
primed=$1 dirty=$2 left=$3 right=$4 gone=$5 idle=$6

# Each index has a token. Some of these edits are only in the journal that the token points into.
edit $primed "echo staged > staged; git add staged; echo loose > docs/loose; $prime"
edit $dirty "$prime; echo DOC > docs/readme; mv src/deep src/moved; rm link; echo x >> inner/file"

# A criss-cross, an exclusion and the preset.
edit $left "echo 1 > left; git add left; git commit -qm left; $prime"
edit $right "echo 1 > right; echo other > out/built; sed -i s/1/one/ src/lines"
left_at=$(forklog --json show $left | jq .position)
forklog merge $right --into $left --exclude out --key exclude
forklog merge $left@$left_at --into $right --preset code --key preset
edit $left "echo 2 > right; $prime"

# The heir's parent is deleted, and its link is led past that.
edit $gone 'echo 1 > gone; seq 7 9000 > gone-large'
heir=$(forklog fork $gone --key heir)
forklog merge $gone --into $main --key gone
forklog delete $gone
edit $abroad 'echo 1 > abroad; seq 3 9000 > abroad-large'
forklog merge $abroad --into $main --key abroad
forklog trim $main --before 20
forklog gc

# A second term, with slots after the checkpoint, work for the collector, and a lease that is never
# released.
forklog cluster restart server-0
edit $heir 'echo 2 > gone'
forklog delete "$(forklog fork $idle)"
lease=$(forklog --json resume $abroad --key resume | jq -r .lease)
forklog enter $lease -- sh -ec "$prime; echo saved >> src/lines"; forklog sync $lease
forklog cluster kill host-0
forklog cluster down
for id in old main try abroad primed dirty left left_at right gone idle heir; do
    echo "$id=${!id}"
done > ids.sh
