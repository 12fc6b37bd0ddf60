//! Reads globs as callers type them. Git lets a mistaken one match nothing in silence, but here that
//! would merge a file that was to stay out. So each is understood or refused.

use forklog_core::{Error, LeaseId, Result};
use forklog_tree::Tree;
use gix_glob::wildmatch::Mode;

use crate::globs::quote;
use crate::path::NAME_BYTES_MAX;

const GLOB_BYTES_MAX: usize = 1 << 10;

/// One bare glob in each item.
pub fn read_list(typed: &[String]) -> Result<Vec<String>> {
    let mut globs = Vec::new();
    for text in typed {
        globs.extend(read(text)?);
    }
    match globs.last() {
        Some(last) if globs.iter().all(|glob| glob.starts_with('!')) => Err(no_match(last)
            .with_hint("a `!` only takes back what an earlier glob matches, as in `*` and `!*.c`")),
        _ => Ok(globs),
    }
}

/// What a caller must type to name just this path, although [`within_workspace`] will read it.
pub async fn naming(path: &[u8], base: &Tree) -> Result<String> {
    // A backslash changes nothing that a glob matches, but the name is then no lease's.
    let name = |it: &str| format!("/{}{it}", if it.parse::<LeaseId>().is_ok() { "\\" } else { "" });
    let glob = String::from_iter(quote(path).split('/').map(name));
    Ok(format!("{}{glob}", workspace_in(&glob, base).await?.unwrap_or_default()))
}

/// The start of a glob that names files as programs see them: under the fixed path, or in a lease's
/// mount. There is none if the base has such a directory of its own, as an image may.
async fn workspace_in<'a>(body: &'a str, base: &Tree) -> Result<Option<&'a str>> {
    if !body.starts_with('/') {
        return Ok(None);
    }
    let (fixed, ends) = (base.fixed_path().await?, body.match_indices('/').map(|it| it.0));
    let mut starts = ends.skip(1).chain([body.len()]).map(|end| &body[..end]);
    // A mount point lies in a directory that is named for its lease.
    let is_mount =
        |start: &str| start.rsplit('/').nth(1).is_some_and(|it| it.parse::<LeaseId>().is_ok());
    let is_fixed =
        |start: &str| start == fixed.as_str() || start == quote(fixed.as_str().as_bytes());
    let Some(start) = starts.find(|start| is_mount(start) || is_fixed(start)) else {
        return Ok(None);
    };
    let is_image_root = is_fixed(start) && base.image().await?.is_some();
    let is_own = is_image_root || base.resolve(&start.as_bytes()[1..]).await?.is_some();
    Ok((!is_own).then_some(start))
}

/// Takes [that start](workspace_in) off a glob.
pub async fn within_workspace(glob: &str, base: &Tree) -> Result<String> {
    let (sign, body) = glob.split_at(usize::from(glob.starts_with('!')));
    let Some(start) = workspace_in(body, base).await? else { return Ok(glob.to_owned()) };
    match &body[start.len()..] {
        "" | "/" => Err(Error::invalid(format!("the glob {glob:?} names the workspace itself"))
            .with_hint("globs start at the workspace's root, and `*` matches all that is in it")),
        rest => Ok(format!("{sign}{rest}")),
    }
}

/// The globs in a text that may come from a file, as git reads one: with no byte order mark, line
/// ends or trailing spaces. Among several lines, comments and blank ones are passed over.
fn read(text: &str) -> Result<Vec<String>> {
    let lines = text.lines().flat_map(|line| line.split('\r'));
    let lines = lines.map(|line| trim(line.trim_start_matches('\u{feff}')));
    let mut globs = Vec::from_iter(lines.filter(|line| !line.is_empty()));
    match globs[..] {
        [] => globs.push(""),
        [alone] => check_for_shell_syntax(alone)?,
        _ => globs.retain(|glob| !glob.starts_with('#')),
    }
    globs.into_iter().map(|glob| check(glob).map(|()| glob.to_owned())).collect()
}

/// A space stays if a backslash quotes it.
fn trim(line: &str) -> &str {
    let bare = line.trim_end_matches(' ');
    let backslashes = bare.len() - bare.trim_end_matches('\\').len();
    &line[..line.len().min(bare.len() + backslashes % 2)]
}

/// A whole ignore file may keep such lines, since it then means here what it means to git.
fn check_for_shell_syntax(glob: &str) -> Result<()> {
    let is_list = |(at, _)| {
        let inside = glob[at..].split_once('}').map_or("", |it| it.0);
        inside.contains(',') && !glob[..at].ends_with('\\')
    };
    let hint = if glob.match_indices('{').any(is_list) {
        "globs have no `{a,b}`: give one for each, or write `\\{` for a brace in a name"
    } else if glob.starts_with("~/") {
        "globs start at the workspace's root and know no home; write `\\~` for a tilde in a name"
    } else {
        return Ok(());
    };
    Err(Error::invalid(format!("the glob {glob:?} is written for a shell")).with_hint(hint))
}

/// Refuses what `.gitignore` would silently let match nothing.
fn check(glob: &str) -> Result<()> {
    if glob.len() > GLOB_BYTES_MAX {
        return Err(Error::invalid(format!("a glob is longer than {GLOB_BYTES_MAX} bytes")));
    }
    let body = glob.strip_prefix('!').unwrap_or(glob);
    let body = body.strip_prefix('/').unwrap_or(body);
    let body = body.strip_suffix('/').unwrap_or(body);
    if body.split('/').any(|name| matches!(name, "" | "." | "..")) {
        return Err(no_match(glob));
    }
    let (mut rest, mut name_bytes) = (body.as_bytes(), 0);
    while let [first, after @ ..] = rest {
        (rest, name_bytes) = match (first, after) {
            (b'\\', []) => {
                return Err(Error::invalid(format!("the glob {glob:?} ends in a backslash")));
            }
            (b'\\', [_, after @ ..]) => (after, name_bytes + 1),
            (b'[', _) if !after.contains(&b']') => {
                return Err(Error::invalid(format!("the glob {glob:?} has a `[` with no `]`")));
            }
            (b'[', _) => (&rest[class_len(rest).ok_or_else(|| no_match(glob))?..], name_bytes + 1),
            (b'/', _) => (after, 0),
            (b'*', _) => (after, name_bytes),
            _ => (after, name_bytes + 1),
        };
        if name_bytes > NAME_BYTES_MAX {
            return Err(no_match(glob));
        }
    }
    Ok(())
}

/// The length of the bracket expression that `text` starts with, if some byte of a name matches it.
fn class_len(text: &[u8]) -> Option<usize> {
    let matches = |len: usize, byte: u8| {
        gix_glob::wildmatch(text[..len].into(), [byte][..].into(), Mode::NO_MATCH_SLASH_LITERAL)
    };
    let ends = (3..=text.len()).filter(|len| text[len - 1] == b']');
    ends.take(CLASS_ENDS_MAX).find(|len| (1..=u8::MAX).any(|byte| matches(*len, byte)))
}

/// Bounds the work for one expression, which has a `]` for each class such as `[:digit:]` in it.
const CLASS_ENDS_MAX: usize = 16;

fn no_match(glob: &str) -> Error {
    Error::invalid(format!("the glob {glob:?} can match no path"))
        .with_hint("globs are as in .gitignore, such as `*.o`, `/build/` or `docs/**/*.png`")
}
