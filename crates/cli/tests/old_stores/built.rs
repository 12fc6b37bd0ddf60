//! The builds of 0.6.0 gave several files one inode number.

use std::collections::BTreeSet;
use std::path::Path;

use crate::{Rig, objects_in};

/// 0.6.0 wrote the objects, by running `history.sh`. The store is not sound, so it lies apart.
const STORE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/old_stores/built-by-0.6.0");

#[test]
fn what_0_6_built_is_named_by_check_and_mended_by_a_build() {
    let rig = Rig::new();
    rig.upload(objects_in(Path::new(STORE)));
    rig.adopt();
    let shell = &rig.shell;
    let numbers_of_six_files = |base: &str| {
        let list = "sh -c 'touch new; stat -c %i app app/data app/data/a app/b app/c new'";
        let numbers =
            shell.sh(&format!("cd \"$(forklog resume $(forklog create {base}))\"; {list}"));
        BTreeSet::from_iter(numbers.lines()).len()
    };
    let old = shell.json("show old")["base"].as_str().unwrap().to_owned();
    assert_eq!(numbers_of_six_files("old"), 3, "only the new file has a number of its own");

    shell.sh("mkdir on-top; echo FROM old > on-top/Dockerfile; forklog build on-top --name mended");
    assert_eq!(numbers_of_six_files("mended"), 6);
    assert_eq!(shell.ok("diff old mended"), "");
    assert_eq!(shell.json("build on-top --name mended")["steps"][0]["cached"], true);

    shell.sh(&format!("sh -e {STORE}/history.sh"));
    assert_eq!(numbers_of_six_files("old"), 6, "no step of 0.6.0 is used again");

    for check in ["check".into(), format!("check $(forklog create {old})")] {
        let checked = shell.try_sh(&format!("forklog {check}"));
        assert_eq!((checked.code, checked.stdout.lines().count()), (1, 1), "{checked}");
        assert!(checked.stdout.contains(&format!("{old}: 3 of its files")), "{checked}");
    }
}

#[test]
fn check_names_a_session_that_gained_a_repeated_number_under_0_6() {
    let rig = Rig::new();
    rig.upload(objects_in(&Path::new(STORE).with_file_name("used-by-0.6.0")));
    rig.adopt();
    let (harmed, sound) = (rig.labelled("harmed"), rig.labelled("sound"));
    rig.shell.sh(&format!("forklog run {sound} -- touch new; forklog check {sound}"));
    for scope in ["", &harmed] {
        let checked = rig.shell.try_sh(&format!("forklog check {scope}"));
        assert_eq!((checked.code, checked.stdout.lines().count()), (1, 1), "{checked}");
        assert!(checked.stdout.contains(&format!("{harmed}: 1 of its files")), "{checked}");
    }
}
