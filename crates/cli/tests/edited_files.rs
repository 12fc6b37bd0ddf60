//! The files that people write, saved as an editor on Windows would save them.

mod common;

use common::Cluster;

/// It gives files a byte order mark and CRLF line ends.
const EDIT: &str = r"edit() { sed -i '1s/^/\xef\xbb\xbf/; s/$/\r/' $@; }";

#[test]
fn a_mark_and_crlf_change_nothing() {
    let cluster = Cluster::with("--servers 1 --hosts 1");
    let session = cluster.session("echo kept > file");
    cluster.sh(&format!(
        r#"{EDIT}; forklog certs host --authority other --out other-host
        cp cluster/token cluster/url cluster/secrets/ca.pem .
        printf 'url = "%s"\ntoken-file = "token"\nca = "bundle.pem"\n' $(cat cluster/url) > settings
        edit token ca.pem settings other/* $(find cluster/secrets -type f) cluster/url cluster/token
        cat other/ca.pem ca.pem > bundle.pem
        forklog certs host --authority other --out another-host
        forklog cluster restart server-0; forklog cluster restart host-0"#
    ));
    // The variable would come before the address in the settings.
    cluster.sh("unset FORKLOG_CLUSTER; forklog --config settings list");
    for flags in ["", "--token-file token --ca ca.pem --url $(cat url)"] {
        assert_eq!(cluster.ok(&format!("{flags} run {session} -- cat file")), "kept");
    }

    cluster.sh("iconv -f UTF-8 -t UTF-16 ca.pem > wide.pem");
    let message =
        cluster.refused("--url $(cat url) --token-file token --ca wide.pem list", "invalid");
    assert!(message.contains("wide.pem: it is not saved as UTF-8"), "{message}");
}
