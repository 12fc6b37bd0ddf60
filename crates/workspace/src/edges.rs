//! The parts of holes that share a page with other bytes.
//!
//! The kernel zeroes such an edge in its own copy of the page only after we have made the hole, and
//! leaves the page clean. If the page is written back in between, the old bytes return here and
//! nothing follows to undo that. We cannot tell that write from a later store, so a save asks what
//! the kernel's copy holds.

use std::ops::Range;

use forklog_tree::Ino;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edge {
    pub range: Range<u64>,
    /// It is of the file's last hole. The kernel makes one at a time, so it is done with the others.
    is_newest: bool,
    /// The number of the last write-back that covered it.
    written_back: Option<u64>,
}

impl Edge {
    pub fn overlaps(&self, range: &Range<u64>) -> bool {
        self.range.start < range.end && range.start < self.range.end
    }

    /// Whether it may differ from the kernel's copy.
    pub fn is_in_doubt(&self) -> bool {
        self.written_back.is_some()
    }

    fn parts_outside(self, cut: &Range<u64>) -> impl Iterator<Item = Self> {
        let Range { start, end } = self.range;
        [start..end.min(cut.start), start.max(cut.end)..end]
            .into_iter()
            .filter(|range| !range.is_empty())
            .map(move |range| Self { range, ..self })
    }
}

#[derive(Clone, Default)]
pub struct Edges {
    by_file: OrdMap<Ino, Vec<Edge>>,
    write_backs: u64,
}

impl Edges {
    pub fn note_hole(&mut self, ino: Ino, hole: Range<u64>) {
        let page = rustix::param::page_size() as u64;
        let first_whole = hole.start.next_multiple_of(page);
        let whole_pages = first_whole..first_whole.max(hole.end / page * page);
        self.note_overwrite(ino, &hole);
        self.edit(ino, |edges| {
            edges.retain(Edge::is_in_doubt);
            edges.iter_mut().for_each(|edge| edge.is_newest = false);
            let hole = Edge { range: hole, is_newest: true, written_back: None };
            edges.extend(hole.parts_outside(&whole_pages));
        });
    }

    /// A call has replaced these bytes. After a direct write, the kernel's copy of them can be old.
    pub fn note_overwrite(&mut self, ino: Ino, range: &Range<u64>) {
        self.edit(ino, |edges| {
            *edges = edges.drain(..).flat_map(|edge| edge.parts_outside(range)).collect();
        });
    }

    pub fn note_write_back(&mut self, ino: Ino, range: &Range<u64>) {
        self.write_backs += 1;
        let number = Some(self.write_backs);
        self.edit(ino, |edges| {
            let covered = edges.iter_mut().filter(|edge| edge.overlaps(range));
            covered.for_each(|edge| edge.written_back = number);
        });
    }

    /// Ends the doubt about an edge, unless the kernel may yet zero it. False if it has changed
    /// since it was compared.
    pub fn note_match(&mut self, ino: Ino, matched: &Edge) -> bool {
        let is_unchanged = self.of(ino).contains(matched);
        self.edit(ino, |edges| edges.retain(|edge| edge.is_newest || edge != matched));
        is_unchanged
    }

    pub fn add(&mut self, ino: Ino, edge: Edge) {
        self.write_backs = self.write_backs.max(edge.written_back.unwrap_or(0));
        self.edit(ino, |edges| edges.push(edge));
    }

    pub fn forget(&mut self, ino: Ino) {
        self.by_file.remove(&ino);
    }

    pub fn of(&self, ino: Ino) -> &[Edge] {
        self.by_file.get(&ino).map_or(&[], Vec::as_slice)
    }

    pub fn all(&self) -> impl Iterator<Item = (Ino, Edge)> {
        self.by_file.iter().flat_map(|(ino, edges)| edges.iter().map(|edge| (*ino, edge.clone())))
    }

    fn edit(&mut self, ino: Ino, edit: impl FnOnce(&mut Vec<Edge>)) {
        let mut edges = self.by_file.remove(&ino).unwrap_or_default();
        edit(&mut edges);
        if !edges.is_empty() {
            self.by_file.insert(ino, edges);
        }
    }
}
