//! What a remote command cannot reach, and who cannot run one.

use crate::{cluster, exec, failure, is_gvisor};

#[test]
fn a_command_reaches_no_credential_no_other_lease_and_no_network() {
    let cluster = cluster("");
    let [own, other] = [(); 2].map(|()| cluster.resume(&cluster.session(""), "--host host-0"));
    cluster.ok(&exec(&other, "", "echo secret | tee secret > /tmp/secret; httpd -p 8000"));
    let home = cluster.home().display();
    // The namespaces and devices that gVisor makes are its own, and none of the machine's.
    let on_linux = |attempt| if is_gvisor() { "false" } else { attempt };
    for attempt in [
        format!("ls {home}"),
        format!("ls /proc/1/root/{home} /workspace/../..{home}"),
        "find / -name secret -o -name token 2>/dev/null | grep .".into(),
        "cat /proc/[0-9]*/environ | grep -ae TOKEN -e AWS_".into(),
        "ps | grep -e \"[f]orklog\" -e \"[h]ttpd\"".into(),
        "wget -qO- 127.0.0.1:8000/secret".into(),
        "ip route | grep -v \"dev lo \"".into(),
        "mount -t tmpfs none /tmp".into(),
        on_linux("unshare --user true").into(),
        on_linux("{ mknod /tmp/null c 1 3 && echo > /tmp/null; } || { mknod /dev/fuse c 10 229 && true < /dev/fuse; }").into(),
        // So these hold under gVisor too: neither leads to anything that only the machine has.
        format!("unshare -Urm sh -c \"ls {home} || ls /proc/1/root/{home}\""),
        "mknod /dev/loop-control c 10 237 && true < /dev/loop-control".into(),
        "mknod /tmp/loop-control c 10 237 && true < /tmp/loop-control".into(),
        "echo > /dev/init".into(),
        "cat /proc/keys | grep .".into(),
    ] {
        let output = cluster.forklog(&exec(&own, "", &format!("{attempt} || exit 9")));
        assert_eq!(output.code, 9, "`{attempt}`\n{output}");
    }
}

#[test]
fn a_container_has_limits_and_a_route_out_if_its_host_allows_one() {
    let limits = "--host-arg=--container-memory-mib=64 --host-arg=--container-processes=32";
    let cluster = cluster(&format!("--container-network {limits}"));
    let mount = cluster.resume(&cluster.session(""), "");
    assert_eq!(cluster.ok(&exec(&mount, "", "ip route | grep -c ^default")), "1");
    assert_eq!(
        cluster.forklog(&exec(&mount, "", "exec dd if=/dev/zero of=/dev/null bs=1G count=1")).code,
        137
    );
    let forks = cluster.forklog(&exec(&mount, "", "for i in $(seq 64); do sleep 600 & done"));
    assert!(forks.stderr.contains("can't fork"), "{forks}");
}

#[test]
fn only_a_token_that_may_write_to_the_lease_runs_a_command_or_puts_a_file() {
    let cluster = cluster("");
    let [own, other] = [(); 2].map(|()| cluster.resume(&cluster.session("touch file"), ""));
    cluster.ok(&exec(&own, "", "true"));
    let (lease, family) = (&own.lease, format!("--family {}", own.session));
    let with = |token: &str| {
        cluster.ok(&format!("token {token} > token"));
        "--token-file token"
    };
    for token in [
        "--scope read-only",
        "--scope host",
        &format!("--family {}", other.session),
        "--namespace team",
    ] {
        let token_file = with(token);
        let kinds = [
            failure(&cluster, &format!("{token_file} exec {lease} -- touch ran")),
            failure(&cluster, &format!("{token_file} {}", exec(&own, "", "touch ran"))),
            cluster.forklog(&format!("--json {token_file} put {lease} token ran")).json()["error"]
                ["kind"]
                .as_str()
                .unwrap()
                .into(),
        ];
        assert!(kinds.iter().all(|it| it == "denied" || it == "not_found"), "{token}: {kinds:?}");
    }
    assert_eq!(cluster.forklog(&format!("{} get {} file got", with(&family), other.lease)).code, 3);
    assert_eq!(
        failure(&cluster, &format!("{} {}", with(&family), exec(&own, "", "touch ran"))),
        "denied"
    );
    assert_eq!(cluster.ok(&format!("{} exec {lease} -- ls", with(&family))), "file");
}

#[test]
fn crun_gives_every_container_the_filter_that_it_compiled_once() {
    let cluster = crate::cluster_on("crun", "");
    for _ in 0..2 {
        let mount = cluster.resume(&cluster.session(""), "--host host-0");
        let look = "grep -c \"^Seccomp:.2\" /proc/self/status; unshare --user true || echo refused";
        assert_eq!(cluster.ok(&exec(&mount, "", look)), "1\nrefused");
    }
}
