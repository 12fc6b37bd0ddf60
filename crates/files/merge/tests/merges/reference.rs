//! The rules of `docs/merge-rules.md` by brute force: every path of every tree, and whole sets of
//! ancestors. It shares no code with the merge, and knows globs only of the form `/PATH`.

use std::collections::{BTreeMap, BTreeSet};

use forklog_protocol::api::MergePolicy;

use crate::fs::{Body, Fs, Value, is_within, parent};
use crate::reference_links::Names;
use crate::world::Record;

pub fn is_excluded(policy: &MergePolicy, path: &str) -> bool {
    policy
        .exclude
        .iter()
        .any(|glob| !glob.is_empty() && is_within(path, glob.trim_start_matches('/')))
}

/// A record and all that it descends from, as far as `path` is concerned.
fn lineage(records: &[Record], tip: usize, path: &str) -> BTreeSet<usize> {
    let mut found = BTreeSet::from([tip]);
    for index in (0..=tip).rev() {
        for (parent, policy) in &records[index].parents {
            if found.contains(&index) && !policy.as_ref().is_some_and(|it| is_excluded(it, path)) {
                found.insert(*parent);
            }
        }
    }
    found
}

pub fn newest_common<'a>(records: &'a [Record], tips: [usize; 2], path: &str) -> Vec<&'a Fs> {
    let [left, right] = tips.map(|tip| lineage(records, tip, path));
    let mut common = &left & &right;
    // The start of a fork is the record that it was forked from, which is among them too.
    common.retain(|index| records[*index].origin().is_none());
    let mut newest = Vec::new();
    while let Some(last) = common.pop_last() {
        newest.push(&records[last].fs);
        common = &common - &lineage(records, last, path);
    }
    newest
}

/// `None` is a conflict.
fn merge_path<'a>(
    path: &str,
    base: &Fs,
    source: &'a Fs,
    target: &'a Fs,
) -> Option<Option<&'a Value>> {
    let [old, theirs, ours] = [base, source, target].map(|fs| fs.value(path));
    if let (Some(&ino), None, None) = (base.names.get(path), theirs, ours) {
        let new_names = |fs: &'a Fs| {
            let names = fs.names_of(ino).into_iter();
            Vec::from_iter(names.filter(|name| base.names.get(*name) != Some(&ino)))
        };
        return (new_names(source) == new_names(target)).then_some(None);
    }
    match () {
        () if theirs == old || theirs == ours => Some(target.value(path)),
        () if ours == old => Some(source.value(path)),
        () => None,
    }
}

/// Panics unless `actual`, a result or the conflicting paths, is right.
pub fn check(
    records: &[Record],
    tips: [usize; 2],
    policy: &MergePolicy,
    actual: Result<&Fs, BTreeSet<String>>,
) {
    // The preset has laws of its own.
    if policy.preset.is_some() {
        return;
    }
    let [source, target] = tips.map(|tip| &records[tip].fs);
    let paths: BTreeSet<&String> = records.iter().flat_map(|it| it.fs.names.keys()).collect();
    let (mut merged, mut conflicts) = (BTreeMap::new(), BTreeSet::new());
    for path in paths {
        let ancestors = newest_common(records, tips, path);
        let mut results =
            Vec::from_iter(ancestors.iter().map(|it| merge_path(path, it, source, target)));
        results.dedup();
        match results[..] {
            _ if is_excluded(policy, path) => {
                merged.extend(target.value(path).map(|it| (path.clone(), it.clone())))
            }
            [Some(value)] => merged.extend(value.map(|it| (path.clone(), it.clone()))),
            _ => drop(conflicts.insert(path.clone())),
        }
    }

    let alone = (merged.clone(), conflicts.clone());
    for path in alone.0.keys() {
        let mut dir = &path[..];
        while !dir.is_empty() {
            dir = parent(dir);
            match alone.0.get(dir) {
                _ if alone.1.contains(dir) => {
                    let is_deleted = [source, target].iter().any(|fs| fs.value(dir).is_none());
                    if is_deleted && !is_excluded(policy, path) {
                        conflicts.insert(path.clone());
                    }
                }
                Some(Value { body: Body::Dir, .. }) => {}
                Some(_) if is_excluded(policy, path) => drop(conflicts.insert(dir.into())),
                Some(_) => conflicts.extend([dir.into(), path.clone()]),
                None if is_excluded(policy, path) => {
                    drop(merged.insert(dir.into(), target.values()[dir].clone()))
                }
                None => drop(conflicts.insert(path.clone())),
            }
        }
    }
    if conflicts.remove("") {
        conflicts.insert(".".into());
    }

    let only_excludes = MergePolicy { exclude: policy.exclude.clone(), ..MergePolicy::default() };
    let is_modelled = *policy == only_excludes || conflicts.is_empty();
    match actual {
        Err(actual) if is_modelled => assert_eq!(actual, conflicts),
        Ok(actual) if is_modelled => {
            assert_eq!(conflicts, BTreeSet::new(), "conflicts were missed");
            let names = Names::new(records, tips, policy, merged);
            assert_eq!(actual.values(), names.values());
            names.check_links(actual);
        }
        _ => {}
    }
}
