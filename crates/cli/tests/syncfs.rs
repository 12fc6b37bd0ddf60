//! A host that could not hear `syncfs` runs only when told to.

mod common;

use common::Shell;

/// Root of a user namespace can mount, and no kernel lets it hear `syncfs`.
const UNPRIVILEGED: &str = "unshare --user --map-root-user --mount";

#[test]
fn a_cluster_that_would_not_hear_syncfs_starts_only_with_the_flag() {
    let shell = Shell::new();
    let trial = r#"
        forklog cluster up --servers 1 --hosts 1 || echo exit $?
        test ! -e cluster
        forklog cluster up --servers 1 --hosts 1 --allow-unheard-syncfs >/dev/null
        forklog cluster restart host-0
        mkdir tree; echo mounted > tree/file
        forklog run $(forklog create $(forklog import tree)) -- cat file
        forklog cluster down --purge >/dev/null"#;
    let output = shell.try_sh(&format!("{UNPRIVILEGED} bash -ec '{trial}'"));
    assert_eq!(output.stdout, "exit 2\nmounted\n", "{output}");
    for said in ["cannot run safely", "--allow-unheard-syncfs"] {
        assert!(output.stderr.contains(said), "{output}");
    }
}
