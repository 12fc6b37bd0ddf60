//! What another sandbox must do to give a lease's view.

use std::ffi::OsString;
use std::path::Path;

use forklog_core::{Error, Result};
use forklog_sandbox::Sharing;
use serde_json::{Value, json};

/// The workspace is at `source` on the machine, and at `root` in the sandbox.
pub fn of(
    source: &Path,
    root: &Path,
    cwd: &Path,
    variables: Vec<(OsString, OsString)>,
    sharing: &Sharing,
) -> Result<Value> {
    let pair =
        |(name, value): (OsString, OsString)| format!("{}={}", name.display(), value.display());
    let env: Vec<_> = variables.into_iter().map(pair).collect();
    // The workspace comes first, unless a later mount would cover it.
    let (above, others): (Vec<_>, Vec<_>) =
        sharing.paths.union(&sharing.private).partition(|path| root.starts_with(path));
    let mut mounts = Vec::new();
    for path in above {
        mounts.extend(named(path, sharing)?);
    }
    mounts.push(bind(source, root, &["bind", "private", "nosuid", "nodev"])?);
    for path in others {
        mounts.extend(named(path, sharing)?);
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

fn bind(source: &Path, destination: &Path, options: &[&str]) -> Result<Value> {
    let (source, destination) = (text(source)?, text(destination)?);
    Ok(json!({ "destination": destination, "type": "bind", "source": source, "options": options }))
}

fn text(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| Error::invalid(format!("{path:?} is not UTF-8")))
}
