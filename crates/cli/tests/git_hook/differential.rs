//! Compares `git status` with the hook and without it, through random work and random lives.
//!
//! `FORKLOG_HOOK_SEEDS=N` runs more seeds, from `FORKLOG_HOOK_FIRST_SEED` on.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::common::{Cluster, Mount};

const ROUNDS: usize = 12;
const STEPS_PER_ROUND: usize = 14;

const REPOSITORY: &str = "
    git init -q; mkdir -p a/b b/c sub
    for file in f g a/f a/g a/b/f b/f b/c/g sub/f; do echo $file > $file; done
    ln a/f b/g; echo '*.o' > .gitignore
    (cd sub; git init -q; git add .; git commit -qm sub)
    git submodule -q add ./sub; git submodule -q absorbgitdirs
    git add .; git commit -qm start";

/// The reference reads every file: its index has the same entries, and nothing else.
const CHECK: &str = r#"
    [ ! -e ~/wrong ] || exit 1
    status() { git "$@" status --porcelain=v2 --no-renames -u$untracked 2>&1; }
    for untracked in $1; do
        with=$(status) || with="failed: $with"
        rm -f ~/index; git ls-files -s | GIT_INDEX_FILE=~/index git update-index --index-info
        without=$(GIT_INDEX_FILE=~/index GIT_CONFIG_COUNT=0 GIT_OPTIONAL_LOCKS=0 status)
        [ "$with" = "$without" ] || {
            printf 'at check %s\nwith the hook:\n%s\nwithout it:\n%s\n' "$2" "$with" "$without" > ~/wrong
            exit 1
        }
    done"#;

/// Stores to a mapped page, and checks while the page is still dirty. A `fork` would have it
/// written back.
const MAP: &str = r#"
import mmap, os, sys
with open(sys.argv[1], "r+b") as file:
    page = mmap.mmap(file.fileno(), 0)
page[0] ^= 1
os.waitpid(os.posix_spawnp("sh", ["sh", "-c", "sh ~/check normal mapped"], os.environ), 0)"#;

struct Life<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    mount: Mount,
    /// Every position so far that can be forked.
    points: Vec<String>,
    /// Starts every script.
    preamble: &'a str,
    history: String,
}

impl Life<'_> {
    fn path(&mut self) -> String {
        let depth = self.random.random_range(0..3);
        let mut names: Vec<_> = (0..depth).map(|_| self.one_of(&["a", "b", "c"])).collect();
        names.push(self.one_of(&["f", "f", "g", "g", "a", "b", "c", "x.o"]));
        names.join("/")
    }

    fn one_of(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.random).expect("there are choices")
    }

    /// A line of shell, which may well fail.
    fn step(&mut self, may_use_git: bool) -> String {
        let files = [
            "echo $n > $p",
            "echo $n >> $p",
            "mkdir -p $(dirname $p); echo $n > $p",
            "echo $n > tmp; mv -T tmp $p",
            "touch -r $p ~/time; echo $n | dd of=$p conv=notrunc; touch -r ~/time $p",
            "truncate -s 2 $p",
            "fallocate -l 100 $p",
            "chmod +x $p",
            "rm $p",
            "rm -r $p",
            "mkdir -p $p",
            "mv -T $p $q",
            "mv -T $(dirname $p) $q",
            "cp -a $p $q",
            "ln -f $p $q",
            "ln -sfT $p $q",
            "echo $(basename $q) > $(dirname $p)/.gitignore",
            "rm $(dirname $p)/.gitignore",
            "echo $n > sub/$(basename $p)",
            "python3 ~/map.py $p",
        ];
        let git = [
            "git add -A",
            "git add $p",
            "git mv $p $q",
            "git mv $p $q; rm -r $q",
            "mv -T $p $q; git add -A; mv -T $q $p",
            "git rm -r --cached $p",
            "git commit -am $n",
            "git add -A; git commit -m $n",
            "git checkout -- $p",
            "git reset --hard",
            "git reset HEAD^",
            "git stash -u",
            "git stash pop",
            "git clean -fd",
            "echo $(basename $p) > .git/info/exclude",
            "git -C sub commit --allow-empty -m $n",
            "git -C sub add -A; git -C sub commit -m $n; git add sub",
            "GIT_CONFIG_COUNT=0 git status",
        ];
        let uses_git = may_use_git && self.random.random_bool(0.35);
        let line = self.one_of(if uses_git { &git } else { &files });
        let number = self.random.random_range(10..100).to_string();
        let line = line.replace("$p", &self.path()).replace("$q", &self.path());
        format!("({}) >/dev/null 2>&1", line.replace("$n", &number))
    }

    /// Fails with the two outputs if they ever differ.
    fn work(&mut self, may_use_git: bool) -> Result<(), String> {
        let mut script = "rm -f .git/index.lock .git/modules/sub/index.lock\n".to_owned();
        for step in 0..STEPS_PER_ROUND {
            if step == 0 || self.random.random_bool(0.5) {
                let check = self.one_of(&[
                    "sh ~/check normal",
                    "sh ~/check 'normal all'",
                    "GIT_OPTIONAL_LOCKS=0 sh ~/check normal",
                ]);
                script += &format!("{check} {step} || exit\n");
            }
            script += &(self.step(may_use_git) + "\n");
        }
        self.history += &script;
        std::fs::write(self.cluster.home().join("work"), [self.preamble, &script].concat())
            .unwrap();
        self.cluster.ok(&format!("enter {} -- sh -c 'sh ~/work; true'", self.mount.path.display()));
        let wrong = std::fs::read_to_string(self.cluster.home().join("wrong"));
        wrong.map_or(Ok(()), |wrong| Err(format!("{}\n{wrong}", self.history)))
    }

    /// Something happens to the session, and work goes on in it or in a fork.
    fn carry_on(&mut self) -> Result<(), String> {
        let (cluster, old) = (self.cluster, self.mount.clone());
        let Mount { session, host, .. } = &old;
        let event =
            self.one_of(&["fork", "old fork", "crash", "takeover", "merge", "upgrade", "trim"]);
        self.history += &format!("# {event}\n");
        let mut next = session.clone();
        match event {
            "fork" => next = cluster.fork(session, 1).remove(0),
            "old fork" => {
                next = cluster.fork(self.points.choose(&mut self.random).unwrap(), 1).remove(0)
            }
            "crash" => drop(
                cluster.sh(&format!("forklog cluster kill {host}; forklog cluster restart {host}")),
            ),
            "takeover" => {}
            "merge" => {
                let source = cluster.fork(session, 1).remove(0);
                self.mount = cluster.resume(&source, "");
                self.work(false)?;
                cluster.pause(&self.mount);
                self.mount = old.clone();
                if self.random.random_bool(0.7) {
                    self.work(false)?;
                }
                cluster.pause(&old);
                let side = self.one_of(&["--keep-target", "--take-source"]);
                let merged =
                    cluster.forklog(&format!("merge {source} --into {session} {side} '*'"));
                assert!([0, 4].contains(&merged.code), "{merged}");
            }
            "upgrade" => {
                cluster.ok(&format!("cluster restart {host} --keep-mounts"));
                return Ok(());
            }
            _ => {
                let position = cluster.pause(&old);
                self.points.retain(|point| !point.starts_with(&format!("{session}@")));
                cluster.sh(&format!("forklog trim {session} --before {position}; forklog gc"));
            }
        }
        self.mount = cluster.resume(&next, "--takeover");
        self.points.push(format!("{next}@{}", self.mount.position));
        Ok(())
    }
}

fn live(seed: u64, preamble: &str) -> Result<(), String> {
    let cluster = Cluster::with("--servers 1 --shards 1");
    std::fs::write(cluster.home().join("check"), CHECK).unwrap();
    std::fs::write(cluster.home().join("map.py"), MAP).unwrap();
    let mount = cluster.resume(&cluster.session(REPOSITORY), "");
    let (random, points) = (StdRng::seed_from_u64(seed), vec![format!("{}@0", mount.session)]);
    let mut life =
        Life { cluster: &cluster, random, mount, points, preamble, history: String::new() };
    for _ in 0..ROUNDS {
        life.work(true)?;
        life.carry_on()?;
    }
    life.work(true)
}

#[test]
fn git_status_is_the_same_with_the_hook_and_without() {
    let number = |name, usual| std::env::var(name).map_or(usual, |it| it.parse::<u64>().unwrap());
    let first = number("FORKLOG_HOOK_FIRST_SEED", 0);
    for seed in first..first + number("FORKLOG_HOOK_SEEDS", 2) {
        if let Err(history) = live(seed, "") {
            panic!("seed {seed}:\n{history}");
        }
    }
}

#[test]
fn the_comparison_catches_a_journal_that_drops_a_path() {
    let forgetful = r#"export GIT_CONFIG_COUNT=2 GIT_CONFIG_KEY_1=core.fsmonitor \
        GIT_CONFIG_VALUE_1='cat .forklog-changes-$1-$2 | grep -zvx g #'
        "#;
    let wrong = (0..3).find_map(|seed| live(seed, forgetful).err()).expect("it went unnoticed");
    let (_, outputs) = wrong.split_once("with the hook:\n").unwrap();
    let (with, without) = outputs.split_once("without it:\n").unwrap();
    let about_others = |output: &str| {
        let lines = output.lines().filter(|line| !line.is_empty() && !line.ends_with(" g"));
        lines.map(str::to_owned).collect::<Vec<_>>()
    };
    assert_eq!(about_others(with), about_others(without), "{outputs}");
}
