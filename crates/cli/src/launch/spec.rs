//! What another sandbox must do to give a lease's view.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};

use forklog_core::{Error, Result};
use forklog_exec::Sharing;
use serde_json::{Value, json};

/// The workspace is at `source` on the machine, and at `root` in the sandbox. What is `hidden` is
/// covered wherever a named path would show it.
pub fn of(
    source: &Path,
    root: &Path,
    cwd: &Path,
    variables: Vec<(OsString, OsString)>,
    sharing: &Sharing,
    hidden: &[PathBuf],
) -> Result<Value> {
    let pair =
        |(name, value): (OsString, OsString)| format!("{}={}", name.display(), value.display());
    let env: Vec<_> = variables.into_iter().map(pair).collect();
    let mut paths: BTreeSet<_> = sharing.paths.union(&sharing.private).collect();
    for secret in BTreeSet::from_iter(hidden).into_iter().filter(|it| !it.starts_with(root)) {
        let nearest = paths.iter().rfind(|dir| secret.starts_with(dir));
        if nearest.is_some_and(|it| !hidden.contains(it)) {
            paths.insert(secret);
        }
    }
    let named = |path: &PathBuf| match hidden.contains(path) {
        true => cover(path).map(|mount| vec![mount]),
        false => named(path, sharing),
    };
    // The workspace comes first, unless a later mount would cover it.
    let (above, others): (Vec<_>, Vec<_>) = paths.into_iter().partition(|it| root.starts_with(it));
    let mut mounts = Vec::new();
    for path in above {
        mounts.extend(named(path)?);
    }
    // gVisor's `sync` would save nothing. Of all options, only `shared` makes each of its releases refuse.
    mounts.push(bind(source, root, &["bind", "shared", "nosuid", "nodev"])?);
    for path in others {
        mounts.extend(named(path)?);
    }
    Ok(json!({ "cwd": text(cwd)?, "env": env, "mounts": mounts, "share_net": sharing.net }))
}

/// An overlay needs a directory that ends with the sandbox, which a `config.json` cannot make. So a
/// private path is a copy in memory, which the runtime takes of a read-only bind.
fn named(path: &Path, sharing: &Sharing) -> Result<Vec<Value>> {
    if sharing.paths.contains(path) {
        return Ok(vec![bind(path, path, &["bind", "private", "nodev"])?]);
    }
    if !path.is_dir() {
        let why = format!("another sandbox can keep only a directory private, and not {path:?}");
        return Err(Error::invalid(why));
    }
    let options = ["tmpcopyup", "nodev"];
    let copy = json!({ "destination": text(path)?, "type": "tmpfs", "source": "tmpfs", "options": options });
    Ok(vec![bind(path, path, &["bind", "private", "ro"])?, copy])
}

fn cover(secret: &Path) -> Result<Value> {
    if !secret.is_dir() {
        return bind("/dev/null".as_ref(), secret, &["bind", "private", "ro"]);
    }
    Ok(
        json!({ "destination": text(secret)?, "type": "tmpfs", "source": "tmpfs", "options": ["nodev"] }),
    )
}

fn bind(source: &Path, destination: &Path, options: &[&str]) -> Result<Value> {
    let (source, destination) = (text(source)?, text(destination)?);
    Ok(json!({ "destination": destination, "type": "bind", "source": source, "options": options }))
}

fn text(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| Error::invalid(format!("{path:?} is not UTF-8")))
}
