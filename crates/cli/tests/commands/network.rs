//! A sandbox's way out. The "machine" is a network namespace of the test's own, with a link only to
//! a second one.

use crate::SMALL;
use crate::common::{Cluster, Output};

/// It has a web server on every address, and a name server on its loopback as systemd has.
const MACHINE: &str = r#"
    ip link set lo up; ip address add 198.51.100.1/32 dev lo
    echo nameserver 127.0.0.53 > resolv.conf; mount --bind resolv.conf /etc/resolv.conf
    echo reached > page; busybox httpd -f -p 8000 & web=$!
    python3 name_server.py & dns=$!
    trap "kill $web $dns" EXIT
    until [ $(ss -Hltun | wc -l) = 2 ]; do kill -0 $web; kill -0 $dns; sleep 0.05; done
    get() { forklog enter "${@:2}" -- $(command -v busybox) wget -qO- $1:8000/page || echo refused; }"#;

/// Another machine, with a web server at 203.0.113.1.
const OUTSIDE: &str = r#"
    unshare --net busybox httpd -f -p 8000 & other=$!
    trap "kill $web $dns $other" EXIT
    there() { nsenter --net --target $other "$@"; }
    until grep -q busybox /proc/$other/comm && [ "$(there ss -Hltn)" ]; do kill -0 $other; sleep 0.05; done
    ip link add wire type veth peer name wire netns $other
    ip address add 203.0.113.2/30 dev wire; ip link set wire up
    there ip address add 203.0.113.1/30 dev wire; there ip link set wire up"#;

fn on_machine(cluster: &Cluster, script: &str) -> Output {
    std::fs::write(cluster.home().join("name_server.py"), include_str!("../common/name_server.py"))
        .unwrap();
    let unshare = "unshare --user --map-root-user --net --mount";
    let output = cluster.try_sh(&format!("{unshare} bash -ec '{MACHINE}\n{script}'"));
    assert_eq!(output.code, 0, "{output}");
    output
}

#[test]
fn the_network_leads_out_but_not_to_the_machine_unless_shared() {
    let cluster = Cluster::with(SMALL);
    let [own, shared] = [(); 2].map(|()| cluster.resume(&cluster.session(""), "").lease);
    let script = format!(
        "{OUTSIDE}
        get 203.0.113.1 {own}; get 198.51.100.1 {own}; get 127.0.0.1 {own}; get 192.88.99.2 {own}
        forklog enter {own} -- getent ahostsv4 service.test | grep -om1 198.51.100.1
        forklog enter {own} -- ls /sys/class/net | grep -x tap0
        get 127.0.0.1 {shared} --share-net"
    );
    let output = on_machine(&cluster, &script);
    assert_eq!(
        output.stdout, "reached\nrefused\nrefused\nrefused\n198.51.100.1\ntap0\nreached\n",
        "{output}"
    );
}

#[test]
fn with_no_helper_there_is_a_loopback_and_a_warning_and_nothing_is_shared() {
    let cluster = Cluster::with(SMALL);
    let lease = cluster.resume(&cluster.session("echo own > page"), "").lease;
    let script = format!(
        "program=$(command -v forklog); PATH=/absent $program enter {lease} -- /bin/true
        get 198.51.100.1 {lease}; forklog enter {lease} -- busybox httpd -p 8000; get 127.0.0.1 {lease}"
    );
    let output = on_machine(&cluster, &script);
    assert_eq!(output.stdout, "refused\nown\n", "{output}");
    for said in ["slirp4netns is not installed", "--share-net"] {
        assert_eq!(output.stderr.matches(said).count(), 1, "{output}");
    }
}

#[test]
fn a_sandbox_has_no_route_to_link_local_addresses_and_its_root_cannot_make_one() {
    let cluster = Cluster::with(SMALL);
    let lease = cluster.resume(&cluster.session(""), "").lease;
    let script = format!(
        "for change in \"del 169.254.0.0/16\" \"add 169.254.1.0/24 dev tap0\"; do
            forklog enter {lease} -- ip route $change 2>&1 | grep -o \"not permitted\"
        done
        forklog enter {lease} -- ip route show match 169.254.1.1 | cut -d\" \" -f1,2
        forklog enter {lease} -- ip -6 route"
    );
    let output = on_machine(&cluster, &script);
    let expected = "not permitted\nnot permitted\ndefault via\nunreachable 169.254.0.0/16\n";
    assert_eq!(output.stdout, expected, "{output}");
}

#[test]
fn the_helper_starts_at_the_first_packet_and_none_is_lost() {
    let cluster = Cluster::with(SMALL);
    let lease = cluster.resume(&cluster.session(""), "").lease;
    // One query with no repeat, as a resolver's would wait 5 s for its second.
    let script = format!(
        "forklog enter {lease} -- cat /sys/class/net/tap0/carrier
        forklog enter {lease} --env RES_OPTIONS=\"attempts:1 timeout:30\" -- getent ahostsv4 service.test |
            grep -om1 198.51.100.1
        forklog enter {lease} -- cat /sys/class/net/tap0/carrier"
    );
    let output = on_machine(&cluster, &script);
    assert_eq!(output.stdout, "1\n198.51.100.1\n1\n", "{output}");
}
