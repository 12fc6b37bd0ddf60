//! Reads the helper's descriptions of files, and gives them E2B's form.

use std::collections::BTreeMap;

use chrono::{DateTime, SecondsFormat};
use serde_json::{Value, json};

/// The first and the last second that a timestamp of Protocol Buffers can have.
const SECONDS: (i64, i64) = (-62_135_596_800, 253_402_300_799);

/// Fields that each end with a NUL.
pub struct Fields<'a>(pub &'a [u8]);

pub struct Entry {
    pub path: String,
    mode: u32,
    target_mode: u32,
    size: u64,
    modified: String,
    owner: String,
    group: String,
    target: String,
    pub metadata: BTreeMap<String, String>,
}

impl Fields<'_> {
    /// `None` if the field is not whole yet, as for all that follows.
    pub fn text(&mut self) -> Option<String> {
        let (field, rest) = self.0.split_at(self.0.iter().position(|byte| *byte == 0)?);
        self.0 = &rest[1..];
        Some(String::from_utf8_lossy(field).into_owned())
    }

    fn number<T: std::str::FromStr>(&mut self) -> Option<T> {
        self.text()?.parse().ok()
    }

    /// An empty field stands for no entry.
    pub fn entry(&mut self) -> Option<Option<Entry>> {
        let path = self.text()?;
        if path.is_empty() {
            return Some(None);
        }
        let (mode, target_mode, size) = (self.number()?, self.number()?, self.number()?);
        let seconds = self.number::<i64>()?.clamp(SECONDS.0, SECONDS.1);
        let modified = DateTime::from_timestamp(seconds, self.number()?)?
            .to_rfc3339_opts(SecondsFormat::AutoSi, true);
        let (owner, group, target, mut metadata) =
            (self.text()?, self.text()?, self.text()?, BTreeMap::new());
        while let name = self.text()?
            && !name.is_empty()
        {
            metadata.insert(name, self.text()?);
        }
        Some(Some(Entry {
            path: clean(&path),
            mode,
            target_mode,
            size,
            modified,
            owner,
            group,
            target,
            metadata,
        }))
    }
}

impl Entry {
    pub fn name(&self) -> &str {
        self.path.rsplit('/').next().filter(|it| !it.is_empty()).unwrap_or("/")
    }

    pub fn view(&self) -> Value {
        let kind = match self.target_mode >> 12 {
            0o04 => "FILE_TYPE_DIRECTORY",
            0o10 => "FILE_TYPE_FILE",
            _ => "FILE_TYPE_UNSPECIFIED",
        };
        let mut view = json!({
            "name": self.name(),
            "path": self.path,
            "type": kind,
            "size": self.size.to_string(),
            "mode": self.target_mode & 0o777,
            "permissions": permissions(self.mode),
            "owner": self.owner,
            "group": self.group,
            "modifiedTime": self.modified,
            "metadata": self.metadata,
        });
        if !self.target.is_empty() {
            (view["isSymlink"], view["symlinkTarget"]) = (true.into(), self.target.clone().into());
        }
        view
    }
}

/// As Go prints a mode, which is what E2B's daemon sends.
fn permissions(mode: u32) -> String {
    let kind = mode >> 12;
    let marks = [
        ('d', kind == 0o04),
        ('L', kind == 0o12),
        ('D', kind == 0o06 || kind == 0o02),
        ('p', kind == 0o01),
        ('S', kind == 0o14),
        ('u', mode & 0o4000 != 0),
        ('g', mode & 0o2000 != 0),
        ('c', kind == 0o02),
        ('t', mode & 0o1000 != 0),
    ];
    let marks = String::from_iter(marks.iter().filter(|it| it.1).map(|it| it.0));
    let bits =
        "rwxrwxrwx".char_indices().map(|(at, it)| if mode & 0o400 >> at != 0 { it } else { '-' });
    (if marks.is_empty() { "-" } else { &marks }).chars().chain(bits).collect()
}

/// Takes `.`, `..` and extra slashes out of an absolute path, by its text alone.
pub fn clean(path: &str) -> String {
    let mut names = Vec::new();
    for name in path.split('/') {
        match name {
            "" | "." => {}
            ".." => _ = names.pop(),
            name => names.push(name),
        }
    }
    format!("/{}", names.join("/"))
}
