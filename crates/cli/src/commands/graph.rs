//! Draws a family as a tree of forks, with each merge noted on its target.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use forklog_core::{Position, SessionId};
use forklog_protocol::api::{Edge, RecordKind};

/// Past this depth the tree stops moving right, since a family can be thousands of forks deep.
const INDENT_MAX: usize = 24;

/// `heads` has the newest position of each session that still exists.
pub fn draw(heads: &BTreeMap<SessionId, Position>, edges: &[Edge]) -> String {
    let mut children = BTreeMap::<_, BTreeSet<_>>::new();
    let mut edges_into = BTreeMap::<_, Vec<_>>::new();
    let mut forked = BTreeSet::new();
    for edge in edges.iter().filter(|edge| heads.contains_key(&edge.to.session)) {
        edges_into.entry(edge.to.session).or_default().push(edge);
        if edge.kind == RecordKind::Fork && forked.insert(edge.to.session) {
            children.entry(edge.from.session).or_default().insert(edge.to.session);
        }
    }
    let roots: BTreeSet<_> =
        heads.keys().chain(children.keys()).filter(|session| !forked.contains(session)).collect();

    let mut text = String::new();
    let mut stack: Vec<_> = roots.iter().rev().map(|root| (**root, String::new(), "")).collect();
    while let Some((session, indent, branch)) = stack.pop() {
        let _ = match heads.get(&session) {
            Some(head) => write!(text, "{indent}{branch}{session}@{head}"),
            None => write!(text, "{indent}{branch}{session} (deleted)"),
        };
        for edge in edges_into.get(&session).into_iter().flatten() {
            let _ = match edge.kind {
                RecordKind::Merge => write!(text, "  merged {} at {}", edge.from, edge.to.position),
                _ => write!(text, "  forked from {}", edge.from),
            };
        }
        text.push('\n');
        let step = match branch {
            _ if indent.chars().count() >= 3 * INDENT_MAX => "",
            "├─ " => "│  ",
            "└─ " => "   ",
            _ => "",
        };
        for (from_last, child) in children.get(&session).into_iter().flatten().rev().enumerate() {
            stack.push((*child, indent.clone() + step, if from_last == 0 { "└─ " } else { "├─ " }));
        }
    }
    text
}
