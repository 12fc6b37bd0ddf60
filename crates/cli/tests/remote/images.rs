//! The copy of an `--image` that a host keeps on its disk.

use super::*;

const COPIES: &str = "$(find cluster/nodes/host-0 -path '*/root/etc/group' | grep -v damaged)";

#[test]
fn a_copy_that_was_damaged_or_removed_is_made_again() {
    let cluster = cluster("");
    let (session, expected) = (cluster.session("true"), cluster.sh("cat image/etc/group"));
    let read = || {
        let mount = cluster.resume(&session, "--host host-0");
        assert_eq!(cluster.ok(&exec(&mount, "", "cat /etc/group")), expected);
        cluster.pause(&mount);
    };
    // A sibling keeps the first copy in use throughout.
    let sibling = cluster.resume(&cluster.session("true"), "--host host-0");
    cluster.ok(&exec(&sibling, "", "true"));
    let overwrite = "cp -p $it old; echo x | dd of=$it conv=notrunc; touch -r old $it";
    for damage in [overwrite, "rm $it", "rm -r ${it%/root/etc/group}"] {
        cluster.sh(&format!("it={COPIES}; {damage}"));
        read();
    }
    // The sibling keeps the copy that was damaged, and so gets no outcome on it.
    cluster.sh("ls cluster/nodes/host-0/disk/images/*.damaged-*/root/bin");
    assert_eq!(failure(&cluster, &exec(&sibling, "", "ls /bin")), "interrupted");
    cluster.sh(&format!("forklog cluster kill host-0; it={COPIES}; {overwrite}"));
    cluster.ok("cluster restart host-0");
    read();
}

#[test]
fn an_image_that_is_deleted_while_it_is_unpacked_is_not_called_corrupt() {
    let cluster = cluster("");
    let mount = cluster.resume(&cluster.session("true"), "--host host-0");
    cluster.sh(
        "head -c 200M /dev/urandom > image/large; forklog import image --name large --no-share",
    );
    let line = format!("exec forklog --json exec {} --image large -- true", mount.lease);
    let child = cluster.command(&line).stdout(Stdio::piped()).spawn().unwrap();
    cluster.sh(
        "for _ in $(seq 3000); do find cluster/nodes/host-0 -name files -prune -o -name root -prune -print | grep -q . && break; done
        forklog cluster freeze host-0; forklog delete large; forklog gc; forklog cluster thaw host-0",
    );
    // It runs if the host had fetched everything by then.
    let (code, answer) = outcome(child);
    assert!(code == 0 || answer["error"]["kind"] == "not_found", "{answer}");
    let other = cluster.resume(&cluster.session("true"), "--host host-0");
    assert_eq!(
        failure(&cluster, &format!("exec {} --image large -- true", other.lease)),
        "not_found"
    );
}

#[test]
fn an_image_for_another_architecture_is_refused() {
    let cluster = cluster("");
    cluster.sh("umoci init --layout oci; umoci new --image oci:it; umoci config --image oci:it --architecture s390x");
    cluster.ok("import --oci oci --name foreign");
    let mount = cluster.resume(&cluster.session("true"), "");
    assert_eq!(
        failure(&cluster, &format!("exec {} --image foreign -- true", mount.lease)),
        "invalid"
    );
}
