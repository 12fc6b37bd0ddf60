#!/bin/bash
# Takes the Linux source through one rollout step, on 2 servers and 4 hosts with a store as slow
# as S3, and checks every result. It needs jq, git, make and a C compiler.
#
#   scripts/rollout-linux.sh TREE
#
# TREE is Debian's linux-source, unpacked and committed to git. It is only read.
set -euo pipefail

tree=$(realpath "${1:?usage: $0 TREE}")
forklog=$(realpath "${FORKLOG:-$(dirname "$0")/../target/release/forklog}")
scratch=$(mktemp -d)
export FORKLOG_CLUSTER=$scratch/cluster
export GIT_{AUTHOR,COMMITTER}_NAME=rollout GIT_{AUTHOR,COMMITTER}_EMAIL=rollout@localhost
unset FORKLOG_URL FORKLOG_TOKEN
trap '"$forklog" cluster down --purge && rm -rf "$scratch"' EXIT

step() { printf '%4d s  %s\n' "$SECONDS" "$*"; }
fail() { echo "FAILED: $*" >&2; exit 1; }

# Every name, kind, mode, link target and time, then a checksum of every file.
describe() (
    cd "$1"
    find . -mindepth 1 ! -path ./.git/index -printf '%p %y %m %l %T@\n' | LC_ALL=C sort
    find . -type f ! -path ./.git/index -print0 | LC_ALL=C sort -z | xargs -0 cksum
    git ls-files --stage | cksum
)

git_status() { git -C "$1" --no-optional-locks status --porcelain; }

check_child() {
    describe "$1" | cmp - "$scratch/parent" || fail "$1 differs from its parent"
    [[ $(git_status "$1") == "$status" ]] || fail "git status is wrong in $1"
    git -C "$1" fsck --no-dangling --no-progress || fail "git fsck fails in $1"
}

step "start the cluster"
"$forklog" cluster up --servers 2 --hosts 4 --profile s3 >/dev/null

step "import $tree"
"$forklog" import "$tree" --name linux --refresh-git-index >/dev/null

step "resume the parent on host-0, and compare it with the tree"
parent=$("$forklog" create linux)
mount=$("$forklog" resume "$parent" --host host-0)
describe "$mount" | cmp - <(describe "$tree") || fail "the mount differs from the tree"

step "edit, compile and commit"
(
    cd "$mount"
    echo '/* An edit by the parent. */' >>scripts/basic/fixdep.c
    git mv COPYING LICENCE
    make -s -C tools/accounting getdelays >/dev/null
    cc -O2 -o scripts/basic/fixdep scripts/basic/fixdep.c
    git -c gc.auto=0 commit -qam 'Edit the parent'
    echo 'Not committed.' >>README
)
status=$(git_status "$mount")
[[ $status == *' M README'* ]] || fail "git status misses the parent's edit"

step "fork 16 ways, and resume on hosts 1 to 3"
mapfile -t children < <("$forklog" fork "$parent" -n 16)
((${#children[@]} == 16)) || fail "the fork made ${#children[@]} children"
describe "$mount" >"$scratch/parent"
mounts=()
for n in "${!children[@]}"; do
    mounts+=("$("$forklog" resume "${children[n]}" --host "host-$((1 + n % 3))")")
done

step "compare each child with the parent, and run git status and git fsck"
for first in 0 4 8 12; do
    checks=()
    for child in "${mounts[@]:first:4}"; do
        check_child "$child" &
        checks+=($!)
    done
    for check in "${checks[@]}"; do wait "$check"; done
done

step "sync a write, kill its host, and resume on another"
winner=${children[0]} rival=${children[1]}
echo '# The winner was here.' >>"${mounts[0]}/Makefile"
echo '# The rival was here.' >>"${mounts[1]}/Makefile"
"$forklog" sync "${mounts[0]}" >/dev/null
"$forklog" cluster kill host-1
moved=$("$forklog" resume "$winner" --host host-3 --takeover)
[[ $(tail -1 "$moved/Makefile") == '# The winner was here.' ]] || fail "the synced write is lost"

step "merge the winner, and see the rival refused"
"$forklog" pause "$mount" >/dev/null
"$forklog" merge "$winner" --into "$parent" >/dev/null
answer=$("$forklog" merge "$rival" --into "$parent" --json) && fail "the rival's merge was applied"
(($? == 4)) || fail "the rival's merge failed: $answer"
[[ $(jq -c '[.conflicts[].path]' <<<"$answer") == '["Makefile"]' ]] || fail "conflicts: $answer"
mount=$("$forklog" resume "$parent" --host host-0)
cmp "$mount/Makefile" "$moved/Makefile" || fail "the parent lacks the winner's edit"
git -C "$mount" fsck --no-dangling --no-progress

step "passed"
