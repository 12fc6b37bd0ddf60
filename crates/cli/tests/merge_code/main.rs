//! Real work in forks of one repository: git, make and cargo after a merge.

mod builds;
#[path = "../common/mod.rs"]
mod common;
mod git_files;
mod in_a_row;
mod left_behind;
mod refs;
mod whole;

use common::Cluster;

/// Prints `HEADER A B`, each of which starts as 0 and is set in a file of its own.
const C_PROJECT: &str = r#"
    echo '#define HEADER 0' > value.h
    for it in a b; do echo "int $it(void) { return 0; }" > $it.c; done
    printf '#include <stdio.h>\n#include "value.h"\nint a(void), b(void);\n' > main.c
    echo 'int main(void) { printf("%d %d %d\n", HEADER, a(), b()); }' >> main.c
    printf 'app: main.o a.o b.o\n\tcc -o $@ $^\nmain.o: value.h\n' > Makefile
    seq 20 > notes; printf '*.o\napp\n' > .gitignore
    git init -q; git add .; git commit -qm first"#;
const MAKE: &str = "make -s; ./app";

/// Runs each script in a fork of its own, and merges them all into `parent` in turn. Gives the
/// forks, and what the merges said of the paths that their policy decided.
fn work(cluster: &Cluster, parent: &str, flags: &str, scripts: &[&str]) -> (Vec<String>, String) {
    let forks = cluster.fork(parent, scripts.len() as u32);
    for (fork, script) in forks.iter().zip(scripts) {
        cluster.edit(fork, script);
    }
    let merge = |fork| cluster.ok(&format!("merge {fork} --into {parent} {flags} 2>&1")) + "\n";
    let notes = forks.iter().map(merge).collect();
    (forks, notes)
}

fn work_on_code(cluster: &Cluster, parent: &str, scripts: &[&str]) -> (Vec<String>, String) {
    let answer = work(cluster, parent, "--preset code", scripts);
    assert_eq!(cluster.edit(parent, "git fsck --strict --no-dangling 2>&1"), "");
    answer
}

const CODE: &str = "--preset code";

/// Runs each script in a fork, and merges the two. Gives the target, or the lines of the conflicts.
fn pair(
    cluster: &Cluster,
    parent: &str,
    source: &str,
    target: &str,
    flags: &str,
) -> Result<String, String> {
    let [from, into] = cluster.fork(parent, 2).try_into().unwrap();
    cluster.edit(&into, target);
    cluster.edit(&from, source);
    let output = cluster.forklog(&format!("merge {from} --into {into} {flags}"));
    match output.code {
        0 => Ok(into),
        4 => Err(output.stdout.trim_end().to_owned()),
        _ => panic!("{output}"),
    }
}

fn conflict(path: &str) -> Result<String, String> {
    Err(format!("edit/edit: {path}"))
}
