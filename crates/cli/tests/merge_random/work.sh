# Projects, steps of work in them, and what git and the builds then say. main.rs drives these.
export GIT_EDITOR=true GIT_ALLOW_PROTOCOL=file GIT_MERGE_AUTOEDIT=no PIP_DISABLE_PIP_VERSION_CHECK=1
export npm_config_update_notifier=false npm_config_audit=false npm_config_fund=false

# What the projects fetch and install from.
make_upstream() {
    git init -q ~/up; cd ~/up
    for branch in main x y; do
        git checkout -qB $branch
        for it in 1 2 3; do echo $branch$it > $branch; git add .; git commit -qm $branch$it; done
    done
    git checkout -q main
    for name in left right; do
        mkdir -p ~/$name/package/target/release; cd ~/$name
        echo "{\"name\": \"$name\", \"version\": \"1.0.0\"}" > package/package.json
        echo $name | tee package/index.js package/blob.o > package/target/release/tool
        tar czf ../$name.tgz package
        mkdir -p $name $name-1.dist-info; echo $name | tee $name/blob.o > $name/data
        echo 'x = 1' > $name/__init__.py; touch $name-1.dist-info/RECORD
        printf 'Metadata-Version: 2.1\nName: %s\nVersion: 1\n' $name > $name-1.dist-info/METADATA
        printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\n' > $name-1.dist-info/WHEEL
        python3 -m zipfile -c ../$name-1-py3-none-any.whl $name $name-1.dist-info
    done
}

make_project() {
    case $1 in
        reftable) git init -q --ref-format=reftable ;;
        sha256) git init -q --object-format=sha256 ;;
        shallow) git clone -q --depth 1 file://$HOME/up . ;;
        *) git init -q ;;
    esac
    for it in 0 1 2 3; do echo "int f$it(void) { return 0; }" > f$it.c; echo "x = 100" > m$it.py; done
    for it in 0 1 2 3; do seq 40 > notes$it; done
    mkdir parts fixtures; echo 0 | tee parts/0 value.in > fixtures/sample.o
    printf '#include <stdio.h>\n#include "value.h"\nint f0(), f1(), f2(), f3();\n' > main.c
    echo 'int main() { printf("%d %d %d %d %d\n", VALUE, f0(), f1(), f2(), f3()); }' >> main.c
    printf '%b\n' 'all: app joined' 'app: main.o f0.o f1.o f2.o f3.o\n\tcc -o $@ $^' 'main.o: value.h' \
        'value.h: value.in\n\tsed "s/^/#define VALUE /" $< > $@' \
        'joined: $(wildcard parts/*)\n\tcat $(sort $^) > $@' > Makefile
    printf '%s\n' node_modules site-packages __pycache__ .trees > .gitignore
    [ $1 = unignored ] || printf '%s\n' '/*.o' app value.h joined >> .gitignore
    git add .; git commit -qm first
    git checkout -qb dev; echo dev > dev; sed -i '20s/$/ dev/' notes0; git add .; git commit -qm dev
    git checkout -q main; git branch old; git tag -am v0 v0
    case $1 in
        split) git config core.splitIndex true; git config core.untrackedCache true; git status ;;
        packed) echo 1 >> notes3; git stash -q; git gc -q; make -s ;;
        worktree | reftable) add_worktree task ;;
        submodule) git submodule -q add ~/up sub; git commit -qm sub ;;
    esac
}

# The way back to the repository is relative, since each mount has a path of its own.
add_worktree() {
    git worktree add -q .trees/$1 -b $1 && echo "gitdir: ../../.git/worktrees/$1" > .trees/$1/.git
}

# $ME names the side and the step, and $N is a random number. A step may fail, as an agent's does.
step_edit_text() { sed -i "$((N % 40 + 1))s/\$/ $ME/" notes$((N % 4)); }
step_edit_c() { echo "int f$((N % 4))(void) { return $N; }" > f$((N % 4)).c; }
step_edit_python() { echo "x = $((N % 900 + 100))" > m$((N % 4)).py; }
step_edit_input() { echo $N > value.in; }
step_edit_fixture() { echo $ME > fixtures/$ME.o; git add fixtures; }
step_add_part() { echo $ME > parts/$ME; }
step_make() { make -s; }
step_make_again() { make -sB; }
step_clean() { rm -f ./*.o app value.h joined; }
step_import() { python3 -c 'import m0, m1, m2, m3'; }
step_npm() { npm install --offline --no-save --no-package-lock --prefix . ~/$(side_name).tgz; }
step_pip() { python3 -m pip install -q --no-index --target site-packages ~/$(side_name)-1-*.whl; }
step_status() { touch notes*; git status; }
step_stage() { echo $ME > $ME; git add $ME parts; }
step_remove() { git rm -q notes$((N % 4)); }
step_commit() { git commit -q --allow-empty -am $ME; }
step_commit_new() { step_stage; step_commit; }
step_amend() { git commit -q --amend -am $ME; }
step_reset() { git reset -q --soft HEAD^; }
step_branch() { git checkout -qb topic/$((N % 2)); }
step_switch() { git checkout -q dev || git checkout -q main; }
step_detach() { git checkout -q --detach; }
step_delete_branch() { git branch -D old || git branch -D dev; }
step_rename_branch() { git branch -m old old/$ME; }
step_tag() { git tag -am $ME v$((N % 2 + 1)); }
step_note() { git notes add -fm $ME; }
step_stash() { step_edit_text; git stash -qm $ME; }
step_pop() { git stash pop; }
step_merge() { git merge -q dev; }
step_stop_merge() { git merge --no-ff --no-commit dev; }
step_stop_rebase() { GIT_SEQUENCE_EDITOR='sed -i 1ibreak' git rebase -i --autostash dev; }
step_bisect() { git bisect start dev main; }
step_gc() { git gc -q; }
step_prune() { git reflog expire --expire=now HEAD; git gc -q --prune=now; }
step_maintain() { git repack -dq --write-midx; git commit-graph write --reachable --split; }
step_config() { git config work.$ME yes; git remote add $ME ~/up; }
step_fetch_shallow() { git fetch -q --depth $((N % 2 + 1)) file://$HOME/up $(upstream_branch):$ME; }
step_fetch() { git fetch -q file://$HOME/up $(upstream_branch):$ME; }
step_unshallow() { git fetch -q --unshallow; }
step_add_worktree() { add_worktree $ME; }
step_commit_in_worktree() { cd .trees/task && step_commit_new; }
step_stage_in_worktree() { cd .trees/task && step_status && step_stage; }
step_remove_worktree() { rm -rf .trees/task .git/worktrees/task; }
step_commit_in_submodule() { cd sub && echo $ME > $ME && git add $ME && git commit -qm $ME; }
side_name() { [ $((N % 2)) = 0 ] && echo left || echo right; }
upstream_branch() { [ $((N / 2 % 2)) = 0 ] && echo x || echo y; }

checkouts() { for it in . .trees/* sub; do [ ! -e $it/.git ] || echo $it; done; }

# One fact a line, as `KEY<tab>VALUE`.
describe() {
    export GIT_OPTIONAL_LOCKS=0
    for it in $(checkouts); do (
        cd $it; dir=$(git rev-parse --git-dir)
        stopped=$(cd $dir; ls -d MERGE_HEAD BISECT_START rebase-merge 2>/dev/null | xargs || true)
        printf 'checkout %s\t%s\n' $it "$(git branch --show-current) $(git rev-parse HEAD) $stopped"
        git ls-files -s | awk -v it=$it '{ print "index " it " " $4 " " $3 "\t" $1 " " $2 }'
        git rev-list --all $(git stash list --format=%H) | sed "s|.*|commit ${it%%trees/*} &\tyes|"
    ) done
    git for-each-ref --format='ref %(refname)%09%(objectname)' | grep -v refs/stash
    git stash list --format='stash %H%x09yes'
    git config --local -l | sed 's/^/config /; s/=/\t/'
    find node_modules site-packages -type f ! -name '*.pyc' ! -name '.*' -printf 'installed %p\tyes\n' \
        2>/dev/null || true
}

# Prints whatever is wrong.
check() {
    for it in $(checkouts); do (
        cd $it
        git fsck --no-dangling 2>&1 | grep -v '^notice' || true
        git ls-files -s | GIT_INDEX_FILE=~/fresh-$$ git update-index --index-info
        diff <(git status -s | grep '^.[^ ]' | cut -c2-) \
            <(GIT_INDEX_FILE=~/fresh-$$ git status -s | grep '^.[^ ]' | cut -c2-) || true
        rm ~/fresh-$$
    ) done
    show() { make -s; ./app; cat joined; python3 -c 'import m0, m1, m2, m3; print(m0.x, m1.x, m2.x, m3.x)'; }
    first=$(show); step_clean; rm -rf __pycache__
    diff <(echo "$first") <(show) || true
    # In a shallow repository, git leaves pruned commits in its graph.
    git gc -q --prune=now 2>&1
    git -c core.commitGraph=false fsck --no-dangling 2>&1 | grep -v '^notice' || true
}
