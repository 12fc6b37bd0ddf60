//! A host that could not hear `syncfs` runs only when told to.

mod common;

use common::Shell;

/// Root of a user namespace can mount, and no kernel lets it hear `syncfs`.
const UNPRIVILEGED: &str = "unshare --user --map-root-user --mount";

#[test]
fn a_trial_warns_where_a_host_by_itself_refuses() {
    let shell = Shell::new();
    let trial = r#"
        forklog cluster up --servers 1 --hosts 1 >/dev/null
        mkdir tree; echo mounted > tree/file
        forklog run $(forklog create $(forklog import tree)) -- cat file
        forklog host --name alone --listen 127.0.0.1:0 --servers $(cat cluster/url) \
            --store http://127.0.0.1:1/unused --store-credentials cluster/secrets/stand-in-keys \
            --credentials cluster/nodes/host-0/credentials --mount-dir mounts || echo exit $?
        ls -A mounts
        forklog cluster down --purge >/dev/null"#;
    let output = shell.try_sh(&format!("{UNPRIVILEGED} bash -ec '{trial}'"));
    assert_eq!(output.stdout, "mounted\nexit 2\n", "{output}");
    for said in ["warning: `syncfs`", "cannot run safely", "--allow-unheard-syncfs"] {
        assert!(output.stderr.contains(said), "{output}");
    }
}
