//! What ordinary programs expect of a file system: inode numbers, access control lists, birth times
//! and whiteouts.

mod common;

use common::Cluster;

fn cluster() -> Cluster {
    Cluster::with("--servers 1 --hosts 1 --shards 4")
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

/// Each path with its inode number and birth time.
const BIRTHS: &str = "find . -mindepth 1 | sort | xargs stat -c '%n %i %.9W'";

#[test]
fn inode_numbers_are_small_and_distinct_after_merges_and_last_through_forks() {
    let cluster = cluster();
    let base = cluster.base("echo old > old");
    let target = cluster.ok(&format!("create {base}"));
    let shard = |session: &str| session.parse::<forklog_core::SessionId>().unwrap().shard();
    let mut others = std::iter::repeat_with(|| cluster.ok(&format!("create {base}")));
    let mut sources = cluster.fork(&target, 2);
    sources.extend(others.find(|other| shard(other) != shard(&target)));

    // Every session counts from the same number, so each merge meets numbers that are taken.
    let fill = |dir: &str| format!("mkdir {dir}; cd {dir}; touch a b; ln a twin; ln -s a link");
    let own = cluster.edit(&target, &format!("({}); {BIRTHS}", fill("own")));
    for round in ["first", "second"] {
        for source in &sources {
            cluster.edit(source, &fill(&format!("{source}-{round}")));
            cluster.ok(&format!("merge {source} --into {target}"));
        }
        cluster.edit(&target, &fill(round));
    }

    let all = cluster.edit(&target, BIRTHS);
    assert!(own.lines().all(|line| all.lines().any(|it| it == line)), "{own}\n\n{all}");
    assert_eq!(cluster.edit(&cluster.fork(&target, 1)[0], BIRTHS), all);
    let numbers = cluster.edit(&target, "find . ! -name twin | xargs stat -c %i | sort -nu");
    assert_eq!(numbers.lines().count(), 2 + 9 * 4);
    assert!(numbers.lines().all(|number| number.parse::<u32>().is_ok()), "{numbers}");
    let twins = "for twin in */twin; do test $twin -ef ${twin%twin}a; done";
    cluster.edit(&target, twins);
}

#[test]
fn a_birth_time_is_when_the_file_was_made_whatever_happens_to_it() {
    let cluster = cluster();
    let session =
        cluster.session("echo old > old; sleep 0.02; touch old; stat -c %.9W old > ~/born");
    assert_eq!(cluster.edit(&session, "stat -c %.9W old"), cluster.sh("cat born"));
    let [source] = &cluster.fork(&session, 1)[..] else { unreachable!() };
    let made = cluster.edit(source, ": > new; stat -c '%.9W %.9Y' new");
    let (birth, modified) = made.split_once(' ').unwrap();
    assert_eq!(birth, modified);

    cluster.edit(source, "echo more >> new; chmod 600 new; touch -d 2001-01-01 new; mv new moved");
    cluster.edit(&session, "touch other");
    cluster.ok(&format!("merge {source} --into {session}"));
    assert_eq!(cluster.edit(&session, "stat -c %.9W moved"), birth);
}

/// Makes as many files as `count` says, whose names all have one hash.
fn colliding_files(count: u32) -> String {
    format!(
        r"printf '\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe%08d_conftest_xxx.py\0' $(seq {count}) | xargs -0 touch"
    )
}

#[test]
fn names_with_one_hash_are_listed_and_removed_also_across_an_upgrade() {
    let cluster = cluster();
    let mount = cluster.resume(&cluster.session(&colliding_files(3000)), "");
    let mut listing = std::fs::read_dir(&mount.path).unwrap();
    let mut remove = |count| {
        let paths = listing.by_ref().take(count).map(|entry| entry.unwrap().path());
        paths.map(|path| std::fs::remove_file(path).unwrap()).count()
    };
    assert_eq!(remove(1000), 1000);
    cluster.ok("cluster restart host-0 --keep-mounts");
    assert_eq!(remove(usize::MAX), 2000);
    assert_eq!(cluster.within(&mount, "ls -A"), "");
}

/// Without large-file support, the C library refuses an inode number or an offset that does not fit.
#[cfg(target_arch = "x86_64")]
#[test]
fn a_32_bit_program_can_stat_list_and_seek() {
    const PROGRAM: &str = r#"
        #include <assert.h>
        #include <dirent.h>
        #include <errno.h>
        #include <stdio.h>
        #include <string.h>
        #include <sys/stat.h>
        int main(void) {
            _Static_assert(sizeof(ino_t) == 4 && sizeof(off_t) == 4, "");
            DIR *dir = opendir("."), *again = opendir(".");
            struct dirent *entry;
            struct stat seen;
            int count = 0;
            for (long at = 0; errno = 0, entry = readdir(dir); at = telldir(dir), count++) {
                assert(lstat(entry->d_name, &seen) == 0 && seen.st_ino == entry->d_ino);
                seekdir(again, at);
                assert(strcmp(readdir(again)->d_name, entry->d_name) == 0);
            }
            printf("%d", count);
            return errno;
        }"#;
    let cluster = cluster();
    std::fs::write(cluster.home().join("list.c"), PROGRAM).unwrap();
    cluster.sh("gcc -m32 list.c -o list");
    let fill = format!("cd dir; seq 500 | xargs touch; {}", colliding_files(50));
    let session = cluster.session("mkdir dir; touch dir/imported");
    assert_eq!(cluster.edit(&session, &format!("{fill}; ~/list")), "553");
    assert_eq!(cluster.edit(&session, "cd dir; ~/list"), "553");
}

/// Shows the mode and both lists of everything.
const RIGHTS: &str = "find . -mindepth 1 | sort | while read -r path; do
    stat -c '%n %a' $path; getfacl -cnpP $path; done";

#[test]
fn access_control_lists_are_set_inherited_and_copied_as_on_the_local_disk() {
    const IMPORTED: &str = "mkdir old; setfacl -m u:7:rx,d:g:8:rwx old; touch old/file";
    const CHANGES: &str = "umask 027
        chmod 604 old/file; touch old/new
        mkdir plain shared bare; touch plain/file; mkfifo plain/pipe
        setfacl -m d:u:1234:rwx,d:g:99:r,d:o::rx shared; setfacl -m d:u::rx,d:o::rwx bare
        for dir in shared bare; do
            touch $dir/file; mkdir $dir/sub; mkfifo $dir/pipe; ln -s file $dir/link
            mv plain/file $dir/moved; touch plain/file
        done
        chmod u+w bare/sub; touch shared/sub/deep
        touch named masked stripped minimal
        setfacl -m u:1:rw,u:2:r,g:3:x named masked stripped
        chmod 1715 masked; setfacl -b stripped; setfacl -m u::r,g::w,o::x minimal
        cp -a shared copied; rsync -aA named masked shared synced; cp named shared/copy
        mkdir undone; setfacl -m d:u:5:r undone; setfacl -k undone; setfacl -k undone
        touch undone/file; getfattr -m- minimal stripped undone named";
    let cluster = cluster();
    let expected = cluster.sh(&format!("mkdir disk; cd disk; {IMPORTED}; {CHANGES}; {RIGHTS}"));
    let session = cluster.session(IMPORTED);
    assert_eq!(cluster.edit(&session, &format!("{CHANGES}; {RIGHTS}")), expected);

    let expected = cluster.sh(&format!("cd disk; {RIGHTS}"));
    assert_eq!(cluster.edit(&cluster.fork(&session, 1)[0], RIGHTS), expected);
    assert_eq!(
        cluster.sh(&format!("forklog export {session} out >&2; cd out; {RIGHTS}")),
        expected
    );

    // Only root can act as other users.
    if is_root() {
        let tries = "as() { setpriv --reuid $1 --regid $2 --clear-groups sh -c \"$3\" 2>&1 || true; }
            chmod 755 . shared; chgrp 50 named
            for who in '1 1' '2 2' '9 50' '9 9' '1234 9' '9 99'; do
                as $who 'cat named masked shared/file; : >> named; : >> shared/file'
            done
            setfacl -x u:1 named; as 1 1 'cat named'
            install -o 9 -g 50 -m 2755 /dev/null tool; as 9 9 'setfacl -m u:1:r tool'; stat -c %a tool";
        let expected = cluster.sh(&format!("cd disk; {tries}"));
        assert!(
            expected.contains("Permission denied") && expected.ends_with("\n755"),
            "{expected}"
        );
        assert_eq!(cluster.edit(&session, tries), expected);
    }
}

#[test]
fn a_mount_can_be_the_upper_layer_of_an_overlay() {
    let cluster = cluster();
    cluster
        .sh("mkdir -p lower/{dir,gone}/sub both; cd lower; echo 1 | tee a b c {dir,gone}/sub/file");
    let (unshare, option) =
        if is_root() { ("-m", "redirect_dir=on") } else { ("-Urm", "userxattr") };
    let in_overlay = |script: &str| {
        format!(
            "mkdir -p upper work; unshare {unshare} sh -ec 'mount -t overlay none ~/both \
             -o {option},lowerdir=$HOME/lower,upperdir=$PWD/upper,workdir=$PWD/work; cd ~/both
             {script}; find . -mindepth 1 | sort | xargs; grep -r . | sort | xargs'"
        )
    };
    let changes = "mv a moved; rm b; echo 2 >> c; mv dir renamed; rm -r gone; mkdir gone; sync c";
    let expected = "./c ./gone ./moved ./renamed ./renamed/sub ./renamed/sub/file\n\
                    c:1 c:2 moved:1 renamed/sub/file:1";
    let session = cluster.session("true");
    assert_eq!(cluster.edit(&session, &in_overlay(changes)), expected);

    let fork = &cluster.fork(&session, 1)[0];
    assert_eq!(cluster.edit(fork, "stat -c '%F %t:%T' upper/a"), "character special file 0:0");
    assert_eq!(cluster.edit(fork, &in_overlay("true")), expected);
}
