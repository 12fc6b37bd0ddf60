//! The usual places of credentials in a home.
//!
//! These are not the cluster's secrets, so a caller may ask for one by name. A sandbox otherwise has an
//! empty one of its own in the place of each, which its commands may fill, as `ssh-keygen` would.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, XattrFlags, setxattr};

use crate::file_systems::{give_owner, make_dir_like};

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

/// The lease's own empty file or directory in the place of a credential, where that is in a layer.
/// Unlike a mount, it can be replaced and removed.
pub struct Blank {
    path: PathBuf,
    /// The machine's directories on the way to it from the top of the layer, and then the credential.
    likes: Vec<(PathBuf, Metadata)>,
}

impl Blank {
    /// For the credential at `path`, in a layer that starts at `top`.
    pub fn of(path: &Path, top: &Path) -> io::Result<Self> {
        let mut likes = Vec::new();
        for place in path.ancestors().take_while(|it| *it != top) {
            let name = place.strip_prefix(top).map_err(io::Error::other)?;
            likes.insert(0, (name.to_owned(), place.symlink_metadata()?));
        }
        Ok(Self { path: path.to_owned(), likes })
    }

    /// Makes it in `upper`, which must not be in use yet. A directory gets the attribute `opaque`, without
    /// which an overlay would show the machine's files in it.
    pub fn make(&self, upper: &Path, opaque: Option<&str>) -> io::Result<()> {
        let ((name, like), above) = self.likes.split_last().ok_or(io::ErrorKind::InvalidInput)?;
        for (dir, like) in above.iter().filter(|it| !upper.join(&it.0).exists()) {
            make_dir_like(CWD, &upper.join(dir), like)?;
        }
        let own = upper.join(name);
        // A stand-in has a place for the mount.
        let _ = fs::remove_file(&own).or_else(|_| fs::remove_dir(&own));
        if like.is_dir() {
            make_dir_like(CWD, &own, like)?;
            opaque.map(|name| setxattr(&own, name, b"y", XattrFlags::empty())).transpose()?;
            return Ok(());
        }
        let mut file = File::create_new(&own)?;
        give_owner(CWD, &own, like);
        file.write_all(blank_for(&self.path)).and(file.set_permissions(like.permissions()))
    }
}

fn has_npm_login(settings: &Path) -> bool {
    let mut bytes = Vec::new();
    let file = File::open(settings);
    let read = file.and_then(|it| it.take(NPM_SETTINGS_BYTES_MAX).read_to_end(&mut bytes));
    let text = String::from_utf8_lossy(&bytes);
    read.is_err() || text.contains("_auth") || text.contains("_password")
}
