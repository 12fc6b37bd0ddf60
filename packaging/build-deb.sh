#!/bin/bash
# Builds target/forklog_VERSION_ARCH.deb, and prints its path. It needs dpkg-dev.
#
#   packaging/build-deb.sh [BINARY]
#
# Without BINARY it makes a release build first.
set -euo pipefail
umask 022

binary=${1:+$(realpath "$1")}
cd "$(dirname "$0")/.."
if [[ -z $binary ]]; then
    cargo build --release --locked -p forklog
    binary=$PWD/target/release/forklog
fi
version=$("$binary" --version | cut -d' ' -f2)
architecture=$(dpkg --print-architecture)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
root=$work/debian/forklog

install -Ds "$binary" "$root/usr/bin/forklog"
install -Dm644 -t "$root/lib/systemd/system" packaging/*.service
install -Dm644 -t "$root/lib/udev/rules.d" packaging/*.rules
install -Dm644 -t "$root/etc/forklog" packaging/config.toml
install -Dm644 -t "$root/usr/share/doc/forklog" docs/*.md
install -Dm644 -t "$root/usr/share/forklog" packaging/apparmor-profile
install -Dm644 LICENSE "$root/usr/share/doc/forklog/copyright"
completions() { "$binary" completions "$1" | install -Dm644 /dev/stdin "$root/usr/share/$2"; }
completions bash bash-completion/completions/forklog
completions zsh zsh/vendor-completions/_forklog
completions fish fish/vendor_completions.d/forklog.fish

# dpkg-shlibdeps insists on a source package's control file, even an empty one.
touch "$work/debian/control"
install -Dm755 -t "$root/DEBIAN" packaging/{postinst,prerm,postrm}
libraries=$(cd "$work" && dpkg-shlibdeps -O "$root/usr/bin/forklog" | cut -d= -f2-)

echo /etc/forklog/config.toml >"$root/DEBIAN/conffiles"
cat >"$root/DEBIAN/control" <<CONTROL
Package: forklog
Version: $version
Architecture: $architecture
Maintainer: forklog developers
Installed-Size: $(du -sk "$root" | cut -f1)
Depends: $libraries, e2fsprogs, passwd, procps
Recommends: ca-certificates, fuse3, git, slirp4netns
Suggests: crun | runc
Section: admin
Priority: optional
Description: workspace filesystem that forks and merges
 Sessions pause on one machine, resume on another, fork into many copies and
 merge back, all from one object store.
CONTROL

mkdir -p target
package=target/forklog_${version}_$architecture.deb
dpkg-deb --root-owner-group --build "$root" "$package" >&2
realpath "$package"
