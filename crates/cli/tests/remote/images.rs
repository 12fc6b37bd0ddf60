//! The bases that `--image` refuses.

use super::*;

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
