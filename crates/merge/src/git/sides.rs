//! Compares the refs of one repository in the two sides and their ancestors.

use bytes::Bytes;

use super::refs::Refs;
use crate::path::Path;
use crate::row::Side;

pub struct Sides {
    pub source: Refs,
    pub target: Refs,
    pub ancestors: Vec<Refs>,
}

impl Sides {
    pub fn has_moved(&self, side: &Refs) -> bool {
        self.ancestors.iter().any(|it| !it.has_checkout_of(side))
    }

    pub fn has_changed(&self, side: &Refs, name: &[u8]) -> bool {
        self.ancestors.iter().any(|it| it.values.get(name) != side.values.get(name))
    }

    /// The side whose checkout the result has. Its branch must end where that side has it.
    pub fn leader(&self) -> Side {
        let Self { source, target, .. } = self;
        let is_overtaken = source.branch().is_some_and(|name| {
            self.has_changed(target, name) && source.values.get(name) != target.values.get(name)
        });
        let is_ahead_on_one_branch = source.branch() == target.branch()
            && source.branch().is_some_and(|it| source.values.get(it) != target.values.get(it))
            && !target.is_in_mid_command();
        let may_lead = !self.has_moved(target) || is_ahead_on_one_branch;
        if self.has_moved(source) && may_lead && !is_overtaken {
            Side::Source
        } else {
            Side::Target
        }
    }

    /// Those that the target lacks. Deletions come first, since they may make room for new names.
    pub fn changes_of_source(&self) -> Vec<(Path, Option<Bytes>)> {
        let Self { source, target, .. } = self;
        let deleted = target.values.keys().filter(|name| !source.values.contains_key(*name));
        let names = deleted.chain(source.values.keys()).filter(|name| {
            self.has_changed(source, name) && source.values.get(*name) != target.values.get(*name)
        });
        names.map(|name| (name.clone(), source.values.get(name).cloned())).collect()
    }
}
