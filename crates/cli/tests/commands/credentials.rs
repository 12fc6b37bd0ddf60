//! The credentials in a home are hidden unless they are asked for. All of these are dummies.

use tempfile::TempDir;

use crate::common::Cluster;
use crate::{Entered, SMALL, both_users, machine_dir};

const FILL: &str = "mkdir -p home/{.aws/sso,.docker} dotfiles/ssh; ln -s ../dotfiles/ssh home/.ssh
    cd home; touch .docker/other
    for f in .aws/{credentials,config,sso/token} .docker/config.json .netrc .ssh/id; do
        echo dummy > $f
    done
    echo _authToken=dummy > .npmrc";
/// Lists the files in the home that have a credential.
const LOOK: &str = "cd; grep -Rls dummy . | sort | xargs";
const ALL: &str = "./.aws/config ./.aws/credentials ./.aws/sso/token ./.docker/config.json \
                   ./.netrc ./.npmrc ./.ssh/id";

fn new_home(cluster: &Cluster, owner: &str) -> (TempDir, String) {
    let dir = machine_dir();
    let top = dir.path().display().to_string();
    cluster.sh(&format!("cd {top}; {FILL}"));
    if let Some(owner) = owner.strip_prefix("--owner ") {
        cluster.sh(&format!("chown -R {owner} {top}"));
    }
    (dir, format!("{top}/home"))
}

#[test]
fn only_the_credentials_that_are_named_show() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        let (_dir, home) = new_home(&cluster, owner);
        let look = |before: &str, flags: &str| {
            let mount = cluster.resume(&cluster.session(""), owner);
            let enter = format!("{before} {forklog} enter {} {flags}", mount.path.display());
            cluster.sh(&format!("h={home}; {enter} -- sh -c '{LOOK}'"))
        };
        for (flags, seen) in [
            ("", ""),
            ("--share $h", ""),
            ("--share $h/.docker --private $h", ""),
            ("--share $h/.aws", "./.aws/config ./.aws/credentials ./.aws/sso/token"),
            ("--share $h/.aws/config --share $h/.ssh", "./.aws/config ./.ssh/id"),
            ("--private $h/.netrc", "./.netrc"),
            ("--in-place", ALL),
        ] {
            assert_eq!(look("HOME=$h", flags), seen, "{forklog} {flags}");
        }
        assert_eq!(look("", "--env HOME=$h"), "");
        cluster.sh(&format!("echo registry=dummy > {home}/.npmrc"));
        assert_eq!(look("HOME=$h", ""), "./.npmrc");
    }
}

#[test]
fn a_lease_has_credentials_of_its_own_and_leaves_the_machines_alone() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        let (_dir, home) = new_home(&cluster, owner);
        let mount = cluster.resume(&cluster.session(""), owner);
        let enter = |script: &str| {
            let path = mount.path.display();
            cluster.sh(&format!("HOME={home} {forklog} enter {path} -- sh -ec 'cd; {script}'"))
        };
        assert_eq!(enter("cat .docker/config.json; ls .docker"), "{}\nconfig.json\nother");
        enter("echo own > .ssh/id; echo own > .netrc");
        // The machine's tools replace their files at each login.
        cluster.sh(&format!("cd {home}; cp -p .netrc new; mv new .netrc"));
        assert_eq!(enter("cat .ssh/id .netrc"), "own\nown");
        assert_eq!(cluster.sh(&format!("HOME={home}; {LOOK}")), ALL);
    }
}

#[test]
fn a_credential_that_is_replaced_in_a_shared_home_ends_the_sandbox() {
    let cluster = Cluster::with(SMALL);
    let ((_dir, home), mount) = (new_home(&cluster, ""), cluster.resume(&cluster.session(""), ""));
    let flags = format!("--env HOME={home} --share {home}");
    let running = Entered::start(&cluster, "forklog", &mount, &flags, "touch started; sleep 600");
    cluster.sh(&format!("cd {home}; cp -p .netrc new; mv new .netrc"));
    running.expect_error("interrupted");
}

#[test]
fn a_lease_can_replace_and_remove_its_credentials() {
    let cluster = Cluster::with(SMALL);
    for (forklog, owner) in both_users(&cluster) {
        let (_dir, home) = new_home(&cluster, owner);
        let mount = cluster.resume(&cluster.session(""), owner);
        let script = "cd; sed -i s/a/b/ .netrc .docker/config.json; rm .npmrc; rm -r .aws
            mkdir .aws; mv .docker .moved || true; grep -Rls dummy . || true; ls -A .aws";
        let enter = format!("HOME={home} {forklog} enter {}", mount.path.display());
        assert_eq!(cluster.sh(&format!("{enter} -- sh -ec '{script}'")), "");
        assert_eq!(cluster.sh(&format!("HOME={home}; {LOOK}")), ALL);
    }
}
