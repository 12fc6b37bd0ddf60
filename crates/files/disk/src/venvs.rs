//! Refuses a Python environment that was made for another path than the workspace will have.
//!
//! Its scripts and its editable installs record absolute paths. In a fork they would run, and `pip`
//! would write to, the directory that was imported. An archive does not say where it was made, so
//! the records themselves must tell: a recorded path names the original if it ends as a path in the
//! import does, and an editable install that is not in the workspace is never a fork's own code.

use forklog_core::Result;
use futures::{StreamExt, TryStreamExt, stream};

use super::draft::Draft;
use super::finish::Contents;
use super::{Quoted, components, within};
use forklog_tree::{FixedPath, Ino, Kind};

/// A larger file in `bin` is a program, and no script that an installer wrote.
const SCRIPT_BYTES_MAX: u64 = 64 << 10;
const READS_AT_ONCE: usize = 32;
/// A project's own scripts may lie beside those of its environment, and name the machine's Python.
const SYSTEM_BINS: [&[u8]; 3] = [b"/bin/", b"/usr/bin/", b"/usr/local/bin/"];

/// A kind of file that records a path.
#[derive(Clone, Copy, PartialEq)]
enum Record {
    Script,
    /// A `.pth` file lists directories to import from.
    SearchPath,
    /// An `.egg-link` file names the source of a legacy editable install.
    EggLink,
    /// A `direct_url.json` file says where a package was installed from.
    DirectUrl,
}

pub(super) async fn check(
    draft: &Draft,
    contents: &impl Contents,
    given: Option<&FixedPath>,
) -> Result<()> {
    let at = &given.cloned().unwrap_or_default();
    for env in [&b"pyvenv.cfg"[..], b"conda-meta"].map(|name| draft.holders_of(name)).concat() {
        let env_path = &draft.path_of(env);
        let check = |(file, record): (Ino, Record)| async move {
            let text = contents.read_whole(draft, file, SCRIPT_BYTES_MAX).await?;
            tokio::task::coop::consume_budget().await;
            let is_one_record = matches!(record, Record::DirectUrl);
            let lines = text.split(|&byte| byte == b'\n' && !is_one_record).map(<[u8]>::trim_ascii);
            let mut named = lines.filter_map(|line| record.named(line, env_path, draft));
            // A whole root file system has its own absolute paths in it.
            let is_foreign = |path: &Vec<u8>| within(at, path).is_none() && !is_rooted(draft, path);
            let Some(path) = named.find(is_foreign) else { return Ok(()) };
            let cause = format!(
                "this Python environment names {}, so sessions would run and change the files there",
                Quoted(&path)
            );
            Err(contents.refusal(&draft.path_of(file), cause).with_hint(
                "pass --at (in the API, `at`) with the path that the imported directory had when \
                 the environment was made, as in --at \"$PWD\"; or remove the environment",
            ))
        };
        // Whoever gives the path may also mean to use sources that lie outside it.
        let is_due = |(_, record): &(Ino, Record)| given.is_none() || *record == Record::Script;
        let checks = stream::iter(records_in(draft, env).into_iter().filter(is_due)).map(check);
        checks.buffered(READS_AT_ONCE).try_collect::<()>().await?;
    }
    Ok(())
}

fn records_in(draft: &Draft, env: Ino) -> Vec<(Ino, Record)> {
    let listing = |dir: Option<Ino>| dir.into_iter().flat_map(|dir| draft.entries(dir));
    let mut records =
        Vec::from_iter(listing(draft.lookup(env, b"bin")).map(|(_, ino)| (ino, Record::Script)));
    let pythons = listing(draft.lookup(env, b"lib")).chain(listing(draft.lookup(env, b"lib64")));
    for (name, ino) in pythons.flat_map(|(_, dir)| listing(draft.lookup(dir, b"site-packages"))) {
        if name.ends_with(b".pth") {
            records.push((ino, Record::SearchPath));
        } else if name.ends_with(b".egg-link") {
            records.push((ino, Record::EggLink));
        } else if name.ends_with(b".dist-info") {
            records.extend(draft.lookup(ino, b"direct_url.json").map(|it| (it, Record::DirectUrl)));
        }
    }
    records.retain(|&(ino, _)| {
        draft.kind(ino) == Kind::File && draft.attributes(ino).inode.size <= SCRIPT_BYTES_MAX
    });
    records
}

impl Record {
    /// The absolute path that one line, or all of a JSON file, gives for something that should be in
    /// the import.
    fn named(self, line: &[u8], env: &[u8], draft: &Draft) -> Option<Vec<u8>> {
        let from_slash = &line[line.iter().position(|&byte| byte == b'/')?..];
        let quoted = from_slash.split(|byte| b"\"'".contains(byte)).next()?;
        match self {
            // The import is the environment itself, so no ending tells its path from another.
            Self::Script if env.is_empty() && has(line, b"VIRTUAL_ENV=") => {
                let starts = [&b"VIRTUAL_ENV=/"[..], b"VIRTUAL_ENV=\"/", b"VIRTUAL_ENV='/"];
                starts.iter().any(|start| has(line, start)).then(|| quoted.to_vec())
            }
            Self::Script if has(line, b"VIRTUAL_ENV=") => {
                let is_env = |it: &&[u8]| it.strip_suffix(env).is_some_and(|it| it.ends_with(b"/"));
                Some(quoted).filter(is_env).map(Vec::from)
            }
            // For a long path or one with a space, pip writes a shell script that starts Python.
            Self::Script if line.starts_with(b"#!") || line.starts_with(b"'''exec'") => {
                let is_own = match env {
                    [] => {
                        has(quoted, b"/bin/python")
                            && !SYSTEM_BINS.iter().any(|it| quoted.starts_with(it))
                    }
                    _ => has(quoted, &[b"/", env, b"/bin/python"].concat()),
                };
                is_own.then(|| quoted.to_vec())
            }
            Self::SearchPath if line == from_slash => {
                let is_dir = |(_, ino): &(_, Ino)| draft.kind(*ino) == Kind::Directory;
                draft.endings(line).iter().any(is_dir).then(|| line.to_vec())
            }
            Self::EggLink if line == from_slash => Some(line.to_vec()),
            Self::DirectUrl => {
                let json: serde_json::Value = serde_json::from_slice(line).ok()?;
                let path = json["url"].as_str()?.strip_prefix("file://")?;
                let is_editable = json["dir_info"]["editable"] == true;
                is_editable.then(|| percent_encoding::percent_decode_str(path).collect())
            }
            _ => None,
        }
    }
}

/// Whether the import has the directory that an absolute path is in, or is.
fn is_rooted(draft: &Draft, path: &[u8]) -> bool {
    let dir = path.rsplitn(2, |&byte| byte == b'/').last().unwrap_or_default();
    let has_dir = components(dir).next().is_some() && draft.find(Ino::ROOT, dir).is_some();
    draft.lookup(Ino::ROOT, b"etc").is_some() && (has_dir || draft.find(Ino::ROOT, path).is_some())
}

fn has(text: &[u8], part: &[u8]) -> bool {
    text.windows(part.len()).any(|it| it == part)
}
