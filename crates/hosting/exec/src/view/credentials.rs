//! The usual places of credentials in a home.
//!
//! These are not the cluster's secrets, so a caller may ask for one by name. A sandbox otherwise has an
//! empty one of its own in the place of each, which its commands may fill, as `ssh-keygen` would.

use std::io::Read;
use std::path::{Path, PathBuf};

const PLACES: [&str; 21] = [
    ".aws",
    ".azure",
    ".boto",
    ".cargo/credentials",
    ".cargo/credentials.toml",
    ".config/containers/auth.json",
    ".config/gcloud",
    ".config/gh/hosts.yml",
    ".config/git/credentials",
    ".config/rclone",
    ".docker/config.json",
    ".git-credentials",
    ".gnupg",
    ".kube",
    ".netrc",
    ".pgpass",
    ".pypirc",
    ".s3cfg",
    ".ssh",
    ".terraform.d/credentials.tfrc.json",
    ".vault-token",
];
/// It more often names only a registry, without which `npm install` would fail.
const NPM_SETTINGS: &str = ".npmrc";
const NPM_SETTINGS_BYTES_MAX: u64 = 1 << 20;

/// The real names of those that `home` has.
pub fn credentials_in(home: &Path) -> impl Iterator<Item = PathBuf> {
    let npm = Some(home.join(NPM_SETTINGS)).filter(|it| it.is_file() && has_npm_login(it));
    let places = PLACES.iter().map(|place| home.join(place)).chain(npm);
    places.filter_map(|it| it.canonicalize().ok()).filter(|it| it.is_dir() || it.is_file())
}

/// What the lease's own file starts with. Container tools refuse a JSON file that is empty.
pub fn blank_for(file: &Path) -> &'static [u8] {
    if file.extension().is_some_and(|it| it == "json") { b"{}\n" } else { b"" }
}

fn has_npm_login(settings: &Path) -> bool {
    let mut bytes = Vec::new();
    let file = std::fs::File::open(settings);
    let read = file.and_then(|it| it.take(NPM_SETTINGS_BYTES_MAX).read_to_end(&mut bytes));
    let text = String::from_utf8_lossy(&bytes);
    read.is_err() || text.contains("_auth") || text.contains("_password")
}
