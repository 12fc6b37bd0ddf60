//! The rules for hard links in `docs/merge-rules.md` by brute force, for every pair of paths.

use std::collections::{BTreeMap, BTreeSet};

use forklog_protocol::api::MergePolicy;

use crate::fs::{Body, Fs, Value};
use crate::reference::{is_excluded, newest_common};
use crate::world::Record;

const SOURCE: usize = 0;
const TARGET: usize = 1;

struct Name<'a> {
    /// What the rule for a path gives.
    value: Value,
    ancestors: Vec<&'a Fs>,
    /// Whether an exclusion kept the target's bytes against others.
    is_excluded: bool,
}

pub struct Names<'a> {
    sides: [&'a Fs; 2],
    all: BTreeMap<String, Name<'a>>,
}

impl<'a> Names<'a> {
    pub fn new(
        records: &'a [Record],
        tips: [usize; 2],
        policy: &MergePolicy,
        merged: BTreeMap<String, Value>,
    ) -> Self {
        let name = |(path, value): (String, Value)| {
            let [theirs, ours] = tips.map(|it| records[it].fs.value(&path));
            let is_excluded = is_excluded(policy, &path) && theirs != ours;
            let ancestors = if is_excluded { vec![] } else { newest_common(records, tips, &path) };
            (path, Name { value, ancestors, is_excluded })
        };
        Self { sides: tips.map(|it| &records[it].fs), all: merged.into_iter().map(name).collect() }
    }

    pub fn values(&self) -> BTreeMap<String, Value> {
        self.all.keys().map(|path| (path.clone(), self.value(path).clone())).collect()
    }

    pub fn check_links(&self, actual: &Fs) {
        for left in self.files() {
            let class = self.class_of(left);
            // No result can obey every rule if they lead from one name of a broken link to another.
            let is_clear = class.iter().all(|a| class.iter().all(|b| !self.may_be_broken(a, b)));
            for right in self.files() {
                let expected = match () {
                    () if !class.contains(right) => false,
                    () if is_clear || self.is_firm(left, right) => true,
                    () if self.is_broken(left, right) => false,
                    () => continue,
                };
                assert_eq!(
                    actual.are_linked(left, right),
                    expected,
                    "{}",
                    self.story([left, right])
                );
            }
        }
    }

    /// The inode that each path names in each tree, for a failure's message.
    fn story(&self, paths: [&str; 2]) -> String {
        let story = |path: &str| {
            let inos =
                |trees: &[&Fs]| Vec::from_iter(trees.iter().map(|it| it.names.get(path).copied()));
            let (sides, ancestors) = (inos(&self.sides), inos(&self.all[path].ancestors));
            format!("{path} is {sides:?} on the sides and {ancestors:?} in its ancestors")
        };
        paths.map(story).join("; ")
    }

    fn files(&self) -> impl Iterator<Item = &str> {
        self.all.iter().filter(|(_, it)| it.value.body != Body::Dir).map(|(path, _)| &path[..])
    }

    fn value(&self, path: &str) -> &Value {
        &self.all[path].value
    }

    /// What the source did to an excluded path counts for nothing.
    fn ino(&self, side: usize, path: &str) -> Option<u64> {
        let counts = side == TARGET || !self.all[path].is_excluded;
        self.sides[side].names.get(path).copied().filter(|_| counts)
    }

    fn has_bytes_of(&self, side: usize, path: &str) -> bool {
        self.sides[side].value(path) == Some(self.value(path))
    }

    fn links(&self, side: usize, left: &str, right: &str) -> bool {
        self.ino(side, left).is_some() && self.ino(side, left) == self.ino(side, right)
    }

    /// Both sides link them, and they end with the same bytes.
    fn is_firm(&self, left: &str, right: &str) -> bool {
        let is_on_both = self.links(SOURCE, left, right) && self.links(TARGET, left, right);
        left == right || (is_on_both && self.value(left) == self.value(right))
    }

    /// Whether they were one file, by each ancestor of the one and each of the other.
    fn were_linked(&self, left: &str, right: &str) -> BTreeSet<bool> {
        let inos = |path: &str| {
            Vec::from_iter(self.all[path].ancestors.iter().map(|it| it.names.get(path)))
        };
        let (lefts, rights) = (inos(left), inos(right));
        lefts.iter().flat_map(|a| rights.iter().map(move |b| a.is_some() && a == b)).collect()
    }

    fn is_broken(&self, left: &str, right: &str) -> bool {
        self.were_linked(left, right) == [true].into() && !self.is_firm(left, right)
    }

    /// Also true where the ancestors disagree.
    fn may_be_broken(&self, left: &str, right: &str) -> bool {
        self.were_linked(left, right).contains(&true) && !self.is_firm(left, right)
    }

    /// One side made the link, and both names end with that side's bytes.
    fn is_made(&self, left: &str, right: &str) -> bool {
        let made_by = |side| {
            self.links(side, left, right)
                && [left, right].iter().all(|it| self.has_bytes_of(side, it))
        };
        (made_by(SOURCE) || made_by(TARGET)) && !self.is_broken(left, right)
    }

    fn class_of<'p>(&'p self, path: &'p str) -> BTreeSet<&'p str> {
        let mut class = BTreeSet::from([path]);
        while let Some(next) = self.files().find(|next| {
            !class.contains(next)
                && class.iter().any(|it| self.is_firm(it, next) || self.is_made(it, next))
        }) {
            class.insert(next);
        }
        class
    }
}
