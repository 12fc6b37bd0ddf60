# The project, the steps of work in it, and what git then says. $ME names the step, and $N is a random number.
export GIT_EDITOR=true GIT_ALLOW_PROTOCOL=file GIT_MERGE_AUTOEDIT=no
# With one date a seed always makes the same objects. It lies ahead, so that no log expires by itself.
export GIT_{AUTHOR,COMMITTER}_DATE='@4000000000 +0000'

commit() { git add -A; git commit -q --allow-empty -m "$1"; }
pick() { shift $((N % $#)); echo "$1"; }

make_project() {
    git init -q -b main /tmp/lib; (cd /tmp/lib; echo 0 > lib; commit lib0; echo 1 > lib; commit lib1)
    git init -q -b main; mkdir build logs draft
    for it in 0 1 2 3; do seq 40 > notes$it; done
    echo 0 | tee build/out > logs/out; printf '%s\n' trees vendored bare.git > .gitignore
    commit first
    git submodule -q add /tmp/lib lib; commit submodule
    git clone -q /tmp/lib vendored; git clone -q --bare . bare.git
    # Each of these commits has two ways to it, so either side may give up one.
    git switch -qc merged; echo 0 > merged; commit merged; git switch -q main; git merge -q --no-ff merged
    git switch -qc dev; sed -i '20s/$/ dev/' notes0; commit dev; git branch twin
    echo 1 >> notes3; git stash -q; git switch -q main
    git worktree add -q -b task trees/task; git worktree add -q --detach trees/loose
    (cd trees/loose; commit loose; git branch tied)
    # A side may commit these, or discard and prune them.
    for it in $(seq 40); do echo "draft $it" > draft/$it; done; git add draft
    [ "$1" != packed ] || git gc -q
}

edit() { echo "$ME" > "$ME"; }
branch() { pick main dev twin merged tied build logs/new; }

# A step may fail, as an agent's does.
step_edit() { sed -i "$((N % 40 + 1))s/\$/ $ME/" notes$((N % 4)); echo "$ME" > "build/$ME"; }
step_stage() { edit; git add "$ME"; }
step_commit() { edit; commit "$ME"; }
step_commit_many() { for it in $(seq 40); do echo "$ME $it" > "logs/$ME-$it"; done; commit "$ME"; }
step_amend() { git commit -q --amend --allow-empty -m "$ME"; }
step_reset() { git reset -q --hard HEAD^; }
step_discard() { git reset -q --hard; step_prune; step_commit_many; }
step_switch() { git switch -q "$(branch)" || git switch -qc "$(branch)"; }
step_detach() { git switch -q --detach; step_commit; }
step_commit_aside() { git branch -f "$(branch)" "$(git commit-tree -m "$ME" -p HEAD 'HEAD^{tree}')"; }
step_move_back() { git branch -f "$(branch)" "$(branch)^"; }
step_delete_branch() { git branch -D "$(branch)"; }
step_rename_branch() { git branch -m "$(branch)" "moved/$ME"; }
step_tag() { git tag -f -am "$ME" "v$((N % 2))" "$(branch)"; }
step_stash() { step_edit; git stash -qum "$ME"; }
step_drop_stash() { git stash drop; }
step_merge() { git merge -q "$(branch)"; }
step_stop_merge() { git stash -q; git merge --no-ff --no-commit dev; }
step_stop_rebase() { GIT_SEQUENCE_EDITOR='sed -i 1ibreak' git rebase -i --autostash dev; commit "$ME"; }
step_abort() { git merge --abort || git rebase --abort; }
step_gc() { git gc -q; }
# By itself git prunes parts of an automatic stash, and then fails on what is left.
step_prune() { test ! -e .git/rebase-merge/autostash; git reflog expire --expire=now HEAD $(git for-each-ref --format='%(refname)' refs/heads); git gc -q --prune=now; }
step_add_tree() { git worktree add -q --detach "trees/$ME"; cd "trees/$ME"; step_commit; }
step_remove_tree() { git worktree remove --force "trees/$(pick task loose)"; }
step_remove_trees() { rm -rf trees; git worktree prune; }
step_in_tree() { cd "trees/$(pick task loose)"; step_commit; }
step_back_in_tree() { cd "trees/$(pick task loose)"; step_reset; }
step_in_submodule() { cd lib; test -e .git; "$(pick step_commit step_detach step_reset step_stash step_discard)"; }
step_in_clone() { cd vendored; test -e .git; "$(pick step_commit step_reset step_discard)"; }
step_remove_clone() { rm -rf vendored; }
step_push() { git push -qf bare.git "HEAD:refs/heads/$(branch)"; [ $((N % 3)) != 0 ] || git -C bare.git gc -q; }

# One fact a line, as `KIND PLACE VALUE`.
describe() {
    export GIT_OPTIONAL_LOCKS=0
    for dir in .git .git/modules/lib vendored/.git bare.git; do
        [ -e $dir ] || continue
        ask() { git --git-dir=$dir --work-tree=. "$@"; }
        ask fsck --no-dangling > /tmp/fsck 2>&1 || echo "broken $dir $(head -3 /tmp/fsck | xargs -0 | tr '\n' ' ')"
        held=$(cat $dir/MERGE_AUTOSTASH $dir/rebase-merge/autostash 2> /dev/null || :)
        stashes=$(cut -d' ' -f2 $dir/logs/refs/stash 2> /dev/null || :)
        ask rev-list --all $stashes $held 2> /dev/null | sed "s|^|commit $dir |"
        for own in $dir $dir/worktrees/*; do
            [ -e $own/HEAD ] || continue
            stopped=$(cd $own; ls -d MERGE_HEAD rebase-merge 2> /dev/null | xargs)
            echo "checkout $own $(cat $own/HEAD) $(git --git-dir=$own --work-tree=. rev-parse -q --verify HEAD) $stopped"
        done
    done
}
