//! Merges a repository's settings by name. Git adds each at the end of its section, and each section
//! at the end of the file, so two sides' new settings would nearly always conflict as lines.

use std::collections::{BTreeMap, BTreeSet};

use super::lines;
use super::repository::Texts;

pub const FILE: &[u8] = b"config";

/// A section's header, and a setting's name in lower case. A comment is its own name.
type Name<'a> = (&'a [u8], Vec<u8>);

/// `None` if both sides changed one setting, or if a file is not as git writes it.
pub fn merge(texts: &Texts) -> Option<Vec<u8>> {
    let (source, target) = (settings(&texts.source)?, settings(&texts.target)?);
    let (theirs, ours) = (by_name(&source), by_name(&target));
    let ancestors: Vec<_> = texts.ancestors.iter().map(|it| settings(it)).collect::<Option<_>>()?;
    let ancestors = Vec::from_iter(ancestors.iter().map(|it| by_name(it)));

    let mut taken = BTreeSet::new();
    for name in theirs.keys().chain(ours.keys()).filter(|it| theirs.get(*it) != ours.get(*it)) {
        if ancestors.iter().all(|old| old.get(name) == ours.get(name)) {
            taken.insert(*name);
        } else if ancestors.iter().any(|old| old.get(name) != theirs.get(name)) {
            return None;
        }
    }
    let kept = target.iter().filter(|(name, _)| !taken.contains(name));
    let (mut merged, mut section) = (Vec::new(), &b""[..]);
    for (name, line) in kept.chain(source.iter().filter(|(name, _)| taken.contains(name))) {
        if name.0 != section {
            section = name.0;
            merged.extend([section, b"\n"].concat());
        }
        merged.extend([line, &b"\n"[..]].concat());
    }
    Some(merged)
}

fn settings(text: &[u8]) -> Option<Vec<(Name<'_>, &[u8])>> {
    let (mut section, mut settings) = (&b""[..], Vec::new());
    for line in lines(text) {
        match line.trim_ascii() {
            [] => {}
            header @ [b'[', .., b']'] => section = header,
            [b'[', ..] | [.., b'\\'] => return None,
            setting => {
                let name = setting.split(|&byte| byte == b'=').next()?.trim_ascii();
                settings.push(((section, name.to_ascii_lowercase()), line));
            }
        }
    }
    Some(settings)
}

/// A setting may have several values, which merge as one.
fn by_name<'a>(settings: &'a [(Name<'a>, &'a [u8])]) -> BTreeMap<&'a Name<'a>, Vec<&'a [u8]>> {
    let mut values = BTreeMap::<_, Vec<_>>::new();
    settings
        .iter()
        .for_each(|(name, line)| values.entry(name).or_default().push(line.trim_ascii()));
    values
}

/// Whether the settings can keep git from merging a file as text although no attribute in the
/// repository says so.
pub fn may_forbid_text_merges(text: &[u8]) -> bool {
    let forbids = |((section, name), line): &(Name, &[u8])| match (
        &section.to_ascii_lowercase()[..],
        &name[..],
    ) {
        (b"[core]", b"attributesfile") => true,
        (b"[merge]", b"default") => !line.trim_ascii().ends_with(b" text"),
        _ => false,
    };
    settings(text).is_some_and(|settings| settings.iter().any(forbids))
}
