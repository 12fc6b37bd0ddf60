//! Siblings that install packages and start servers as a task would, with no settings of ours.
//!
//! `FORKLOG_TEST_SIBLINGS=16` runs it with more than the default of three.

use crate::common::Cluster;
use crate::{both_users, is_root};

/// It makes a wheel of the module `own`, which holds its argument.
const WHEEL: &str = r#"
import sys, zipfile
with zipfile.ZipFile("own-1-py3-none-any.whl", "w") as wheel:
    wheel.writestr("own.py", f"print({sys.argv[1]!r})")
    wheel.writestr("own-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: own\nVersion: 1\n")
    wheel.writestr("own-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n")
    wheel.writestr("own-1.dist-info/RECORD", "")
"#;
const PATH: &str = "$(echo /usr/lib/postgresql/*/bin | tr ' ' :):/usr/sbin:/usr/bin:/bin";
/// The database's socket is in /run/postgresql, and the daemon's process id in /run too.
const START: &str = r#"
    cd /tmp; python3 ~/wheel.py $1
    python3 -m pip install -q --no-index --break-system-packages own-1-py3-none-any.whl
    $2 cp -r /workspace/db /tmp/db; $2 pg_ctl -D /tmp/db -l /tmp/db/log -t 300 -sw start
    $2 psql -qd postgres -c "create table own as select '$1' as name"
    mkdir /run/own; echo $1 > /run/own/name
    start-stop-daemon -Sbmp /run/own.pid -a /bin/busybox -- httpd -f -p 8000 -h /run/own"#;
const LOOK: &str = r#"
    cd /tmp; python3 -c 'import own'
    $2 psql -Atd postgres -c 'table own'; $2 psql -h localhost -Atd postgres -c 'table own'
    until busybox wget -qO- 127.0.0.1:8000/name; do kill -0 $(cat /run/own.pid); sleep 0.1; done"#;
const MACHINE: &str = "ls -d ~/.local /run/own* /usr/local/lib/python3*/*/own* 2>/dev/null || true";

#[test]
fn siblings_each_install_a_package_and_start_a_database_and_a_daemon() {
    let count = std::env::var("FORKLOG_TEST_SIBLINGS").map_or(3, |it| it.parse().unwrap());
    let cluster = Cluster::with("--servers 1 --hosts 1");
    for (name, text) in [("wheel.py", WHEEL), ("start", START), ("look", LOOK)] {
        std::fs::write(cluster.home().join(name), text).unwrap();
    }
    for (forklog, owner) in both_users(&cluster) {
        // PostgreSQL refuses to be root, and root's pip installs for the whole machine.
        let (flags, as_postgres, owner) = match is_root() && forklog == "forklog" {
            true => {
                let owner = "--owner $(id -u postgres):$(id -g postgres)";
                ("--private /usr/local", "'runuser -u postgres --'", owner)
            }
            false => ("", "", owner),
        };
        let enter = |path: &str, command: &str| {
            cluster.sh(&format!("{forklog} enter {path} {flags} --env PATH={PATH} -- {command}"))
        };
        let parent = cluster.resume(&cluster.session(""), owner);
        let initdb = format!("{} initdb -NA trust db", as_postgres.trim_matches('\''));
        enter(&parent.path.display().to_string(), &initdb);
        let forks = cluster.ok(&format!("fork {} -n {count} --resume", parent.session));
        let on_each = |script: &str| {
            std::thread::scope(|scope| {
                let run = |fork: &str| {
                    let words: Vec<_> = fork.split(' ').collect();
                    let command = format!("sh -e ~/{script} {} {as_postgres}", words[0]);
                    (words[0].to_owned(), enter(words[2], &command))
                };
                let runs: Vec<_> = forks.lines().map(|it| scope.spawn(move || run(it))).collect();
                runs.into_iter().map(|it| it.join().unwrap()).collect::<Vec<_>>()
            })
        };
        assert_eq!(on_each("start").len(), count);
        for (name, seen) in on_each("look") {
            assert_eq!(seen, [&*name; 4].join("\n"));
        }
        assert_eq!(cluster.sh(MACHINE), "");
    }
}
