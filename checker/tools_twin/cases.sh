# A case is NAME_start, for the first step, and NAME_go_on, for every step. STEP counts from 1.
# What they print must depend neither on the time nor on the order of a directory.

export LC_ALL=C GIT_{AUTHOR,COMMITTER}_{NAME=a,EMAIL=a@b,DATE='@1 +0000'}

play() {
    awk '$2 == "/" { print $3 }' /proc/mounts
    mkdir -p /work; cd /work
    if ((STEP == 1)); then "$1_start"; fi
    cd /work; "$1_go_on"
}

# Names, kinds, modes, owners, link counts and bytes.
contents() {
    find "$@" -type d -printf '%p %m %U:%G\n' -o -printf '%p %y %m %U:%G %n %s %l\n' | sort
    find "$@" -type f ! -name '*.pyc' -print0 | sort -z | xargs -0 cksum
}

odd_files() {
    mkdir -p odd/{empty,deep/er}; cd odd
    seq 9999 >plain; echo linked >linked; ln linked deep/also; mkfifo fifo
    ln -s nowhere dangling; touch .wh.name; truncate -s 50M sparse; echo end >>sparse
    cp /usr/bin/true capable; setcap cap_net_raw+p capable
    setfattr -n user.note -v hello linked empty; setfacl -m u:7:r,d:g:8:rx deep
    chown 7:8 plain; chmod 4750 plain; touch -d '2001-02-03 04:05:06.789' plain
    cd ..
}
attributes() { find "$1" ! -type l -print0 | sort -z | xargs -0 getfattr -d -m - -e hex; }

git_start() {
    cp -r /usr/lib/python3.11/{email,json,xml} .; git init -qb main; git add -A
    git commit -qm first; git clone -q . /linked; git worktree add -q /branch -b branch
}
git_go_on() {
    # This names each file whose `stat` is stale. Git would have to hash it again.
    git status --porcelain; git diff-files --name-only
    echo "$STEP" >>/branch/json/tool.py; git -C /branch commit -qam "$STEP"
    git mv "$(ls -d email*)" "email-$STEP"; git commit -qm moved; git merge -q --no-edit branch
    echo "$STEP" >>xml/__init__.py; git stash -q; git stash pop -q; git diff --stat
    git -C /linked pull -q; git gc -q --prune=now; git fsck --strict --no-progress
    git status --porcelain; git log --format=%H; git -C /linked log -1 --format=%H
}

make_start() {
    printf '#include "value.h"\nint value(void) { return VALUE; }\n' >value.c
    printf '#include <stdio.h>\nint value(void);\nint main() { printf("%%d\\n", value()); }\n' >main.c
    printf 'CFLAGS = -MMD\napp: main.o value.o\n\tcc $^ -o $@\n-include *.d\n' >Makefile
    echo '#define VALUE 0' >value.h; make
}
make_go_on() { make; sleep 0.1; echo "#define VALUE $STEP" >value.h; make -j2; ./app; }

tar_start() { odd_files; cp -a /usr/lib/python3.11/asyncio odd; }
tar_go_on() {
    local flags=(--xattrs --xattrs-include='*' --acls --format=posix)
    tar "${flags[@]}" -cSf odd.tar odd; tar -df odd.tar; rm -rf out; mkdir out
    tar "${flags[@]}" -xf odd.tar -C out; contents out; attributes out
    echo "$STEP" >>odd/plain; tar --one-file-system --sort=name -c /usr/share/perl /etc/pam.d | cksum
}

rsync_start() { odd_files; rsync -aHAXS odd/ copy; }
rsync_go_on() {
    rsync -aHAXcni --delete odd/ copy
    rm copy/linked; echo spoilt >copy/plain; touch copy/extra; seq "$STEP" >odd/deep/er/new; touch -d "@$STEP" odd/deep/er/new
    rsync -aHAXi --inplace --delete odd/ copy | grep -v '^\.d' | sort; contents copy; attributes copy
}

du_start() { odd_files; }
du_go_on() {
    seq "${STEP}00000" >"odd/$STEP"; echo >>/usr/lib/python3.11/os.py
    du -x --inodes -s /usr /work; du -xk --apparent-size -s /usr/bin/perl* odd/[a-z]*[a-km-oq-x]
    find /usr /work -xdev -type f | wc -l; du -xk odd/sparse odd/plain /usr/bin/git
}

cp_start() { odd_files; }
cp_go_on() {
    cp -a odd "copy-$STEP"; cp -al "copy-$STEP" "links-$STEP"; cp -a /usr/share/perl5 "perl-$STEP"
    mv odd moved; mv moved odd; diff -r /usr/share/perl5 "perl-$STEP"
    contents odd {copy,links}-*; attributes "copy-$STEP"; stat -c %y "copy-$STEP/plain"
    touch odd/deep/new; getfacl odd/deep/new; rm odd/deep/new
}

pip_start() {
    python3 -m venv venv
    echo 'import os, setuptools
setuptools.setup(name="one", version=os.environ["STEP"], ext_modules=[], py_modules=["one"])' >setup.py
}
pip_go_on() {
    echo "print($STEP)" >one.py; export STEP
    venv/bin/pip install --no-index --no-build-isolation --force-reinstall . 2>&1 | grep ^Succ
    venv/bin/pip install -q --no-index --force-reinstall /usr/share/python-wheels/setuptools-*.whl
    (cd /; /work/venv/bin/python -m one); venv/bin/pip check; venv/bin/pip list --format=freeze
    contents venv/lib/*/site-packages/setuptools | grep -v '\.pyc '
}

npm_start() { mkdir part app; echo '{}' >app/package.json; }
npm_go_on() {
    echo "{\"name\": \"part\", \"version\": \"$STEP.0.0\", \"bin\": \"part.js\"}" >part/package.json
    printf '#!/usr/bin/env node\nconsole.log(%s)\n' "$STEP" >part/part.js
    cp -rL /usr/share/nodejs/semver/{classes,functions} part; npm pack --silent ./part; cd app
    npm install --silent --offline "../part-$STEP.0.0.tgz"; npx --offline part
    npm ci --silent --offline; npm ls --all; contents node_modules
}

cargo_build() { cargo build --offline -v 2>&1 | awk '/Fresh|Compiling/ { print $1, $2 }' | sort; }
cargo_start() {
    cargo new -q --vcs none app; cargo new -q --vcs none --lib app/part; cd app
    echo 'part = { path = "part" }' >>Cargo.toml
    echo 'fn main() { println!("cargo:rerun-if-changed=build.rs") }' >part/build.rs; cargo_build
}
cargo_go_on() {
    cd app; cargo_build
    echo "fn main() { println!(\"{}\", part::add($STEP, 40)) }" >src/main.rs
    cargo_build; target/debug/app
}

go_start() {
    go mod init one; mkdir part
    printf 'package part\nimport "testing"\nfunc TestIt(t *testing.T) {}\n' >part/part_test.go
}
go_go_on() {
    # Go copies from a socket to a file with `splice`, if it can.
    cat >main.go <<END
package main
import ("fmt"; "io"; "net"; "os")
func main() {
    listener, _ := net.Listen("tcp", "127.0.0.1:0")
    go func() { c, _ := listener.Accept(); f, _ := os.Open("/usr/bin/git"); io.Copy(c, f); c.Close() }()
    link, _ := net.Dial("tcp", listener.Addr().String())
    file, _ := os.Create("copy")
    fmt.Println(io.Copy(file, link))
    fmt.Println($STEP)
}
END
    go build -v -o app . 2>&1 | sort; ./app; cmp copy /usr/bin/git
    go test ./part | sed -E 's/[0-9.]+s$//'
}

java_start() { head -c 100000 /dev/zero >mapped; }
java_go_on() {
    cat >Main.java <<END
import java.nio.channels.FileChannel;
import java.nio.file.*;
import static java.nio.file.StandardOpenOption.*;
class Main {
    public static void main(String[] words) throws Exception {
        var file = FileChannel.open(Path.of("mapped"), READ, WRITE);
        file.lock();
        file.map(FileChannel.MapMode.READ_WRITE, 0, 100000).put(${STEP}0000, (byte) $STEP);
        file.transferTo(0, 100000, FileChannel.open(Path.of("sent-$STEP"), CREATE, WRITE));
        Files.copy(Path.of("mapped"), Path.of("copy-$STEP"), StandardCopyOption.COPY_ATTRIBUTES);
        System.out.println(Files.walk(Path.of("/usr/share/perl")).count());
    }
}
END
    javac Main.java; jar cfe app.jar Main Main.class; java -jar app.jar; cksum mapped {sent,copy}-*
}

dpkg_start() { dpkg --purge rsync; }
dpkg_go_on() {
    rm -rf one; mkdir -p one/{DEBIAN,etc,opt/one}; cp -r /usr/share/perl5 "one/opt/one/$STEP"
    printf 'Package: one\nVersion: %s\nArchitecture: all\nMaintainer: a\nDescription: a\n' "$STEP" \
        >one/DEBIAN/control
    echo "$STEP" | tee one/etc/one >one/opt/one/file; echo /etc/one >one/DEBIAN/conffiles
    dpkg-deb -Zgzip -b one; dpkg -i one.deb; dpkg --audit; dpkg --verify one git make
    contents /opt/one /etc/one; dpkg --get-selections | cksum
}

sqlite_start() { sqlite3 wal 'pragma journal_mode = wal'; }
sqlite_go_on() {
    for file in plain wal; do
        sqlite3 $file 'create table if not exists t (a, b); create index if not exists i on t (b)'
        for writer in 1 2 3; do
            for n in $(seq 50); do
                echo "insert into t select $writer, value * $n from generate_series(1, 100);"
            done | sqlite3 -cmd '.timeout 60000' $file &
        done
        wait
        sqlite3 $file "pragma mmap_size = 100000000; delete from t where b % 7 = $STEP; vacuum;
            pragma integrity_check; select count(*), sum(a * b) from t"
    done
}

# Each step leaves the server running, so the next must recover from its log.
as_postgres() { setpriv --reuid postgres --regid postgres --clear-groups "$@"; }
postgres_start() { chmod 777 /work; }
postgres_go_on() {
    rm -f /var/lib/postgresql/*/main/postmaster.pid /run/postgresql/{*.pid,.s.*}
    pg_ctlcluster "$(ls /etc/postgresql)" main start >/dev/null 2>&1
    if ((STEP == 1)); then as_postgres pgbench -qi postgres 2>/dev/null; fi
    as_postgres pgbench -n -t 300 --random-seed="$STEP" postgres 2>&1 | grep processed
    as_postgres psql -Atc 'select count(*), sum(delta) from pgbench_history' \
        -c 'select sum(abalance) from pgbench_accounts' -c 'create extension if not exists amcheck' \
        -c "select bt_index_check('pgbench_accounts_pkey', true)"
}
