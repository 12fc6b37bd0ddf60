//! Random operations on a workspace and on a plain reference, with saves, outages and crashes.
//!
//! Both must give the same answers, and every saved position must be a state that the reference
//! went through, in order.

mod overlay;
mod picture;
mod plain;
mod shapes;

use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, Position};
use forklog_protocol::node::Grant;
use forklog_workspace::testing::{FakeSession, OWNER};
use forklog_workspace::{Errno, Limits, NewFile, RenameMode, Seek, SetAttr, Workspace, XattrMode};
use picture::Picture;
use plain::{CHAR_DEVICE, DIRECTORY, FIFO, FILE, Node, Plain, SYMLINK, TYPE};
use proptest::prelude::*;
use proptest::sample::select;
use shapes::{AWKWARD_NAMES, Shape, shape};

/// Picks among the inodes that exist, orphans included, mostly of the type that is wanted.
type Pick = u8;
type Name = &'static [u8];

#[derive(Clone, Debug)]
enum Op {
    Grow(Shape, Pick),
    Make(Pick, Name, u32),
    MakeUnnamed(Pick),
    Link(Pick, Pick, Name),
    Remove(Pick, Name, bool),
    Rename(Pick, Name, Pick, Name, RenameMode),
    /// At the end, unless it has an offset.
    Write(Pick, Option<usize>, usize),
    Truncate(Pick, usize),
    /// Overwrites every third byte of a range, one write for each.
    Speckle(Pick, usize, usize),
    Read(Pick, usize, usize),
    Chmod(Pick, u32),
    Xattr(Pick, Name, Option<usize>),
    ForgetOrphans,
    Save,
    /// Cuts, and leaves the record on its way while the next operations run.
    StallAndCut,
    Wait,
    Crash,
    HandOver,
}

fn op(names: &'static [Name]) -> impl Strategy<Value = Op> {
    let (pick, name) = (any::<Pick>, || select(names));
    let size = || prop_oneof![6 => 0..40_usize, 3 => 0..9_000_usize, 1 => 0..300_000_usize];
    let kind = select(&[FILE, FILE, FILE, DIRECTORY, DIRECTORY, SYMLINK, FIFO][..]);
    let whiteout = |may_replace| RenameMode::Whiteout { may_replace, creator: OWNER };
    let how = prop_oneof![
    3 => select(&[RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange][..]),
    1 => any::<bool>().prop_map(whiteout),
    ];
    let maybe_size = || proptest::option::of(size());
    prop_oneof![
        8 => (pick(), name(), kind).prop_map(|(dir, name, kind)| Op::Make(dir, name, kind)),
        1 => pick().prop_map(Op::MakeUnnamed),
        3 => (pick(), pick(), name()).prop_map(|(ino, dir, name)| Op::Link(ino, dir, name)),
        5 => (pick(), name(), any::<bool>()).prop_map(|(a, b, c)| Op::Remove(a, b, c)),
        5 => (pick(), name(), pick(), name(), how).prop_map(|(a, b, c, d, e)| Op::Rename(a, b, c, d, e)),
        14 => (pick(), maybe_size(), size()).prop_map(|(ino, at, len)| Op::Write(ino, at, len)),
        2 => (pick(), size()).prop_map(|(ino, size)| Op::Truncate(ino, size)),
        2 => (pick(), size(), 1..20_usize).prop_map(|(ino, at, len)| Op::Speckle(ino, at, len)),
        3 => (pick(), size(), size()).prop_map(|(ino, at, len)| Op::Read(ino, at, len)),
        1 => (pick(), 0..0o777_u32).prop_map(|(ino, mode)| Op::Chmod(ino, mode)),
        2 => (pick(), name(), proptest::option::of(0..300_usize)).prop_map(|(a, b, c)| Op::Xattr(a, b, c)),
        1 => Just(Op::ForgetOrphans),
        4 => Just(Op::Save),
        2 => Just(Op::StallAndCut),
        1 => Just(Op::Wait),
        1 => Just(Op::Crash),
        1 => Just(Op::HandOver),
    ]
}

struct Harness {
    session: Arc<FakeSession>,
    grant: Grant,
    real: Workspace,
    plain: Plain,
    /// The states that a later record may still hold, oldest first.
    history: Vec<(Picture, Plain)>,
    checked: Position,
    writes: u64,
}

impl Harness {
    async fn new() -> Self {
        let (session, plain) = (FakeSession::new(&[]).await, Plain::new());
        let history = vec![(picture::of_plain(&plain), plain.clone())];
        let grant = session.acquire();
        let real = Workspace::open(&session.host(Limits::default()), &grant, OWNER);
        Self { real, grant, session, plain, history, checked: Position(0), writes: 0 }
    }

    fn pick(&self, pick: Pick, kind: u32) -> u64 {
        let suits = |node: &Node| node.mode & TYPE == kind || pick > 240;
        let inos = Vec::from_iter(self.plain.nodes.iter().filter(|it| suits(it.1)).map(|it| *it.0));
        inos.get(usize::from(pick) % inos.len().max(1)).copied().unwrap_or(plain::ROOT)
    }

    fn fresh_bytes(&mut self, len: usize) -> Vec<u8> {
        self.writes += 1;
        (0..len as u64).map(|at| (((at + self.writes).pow(2) * 0x9e37) >> 9) as u8).collect()
    }

    async fn apply(&mut self, op: Op) {
        match op {
            Op::Grow(shape, at) => self.grow(shape, at).await,
            Op::Make(..) | Op::MakeUnnamed(_) | Op::Link(..) | Op::Remove(..) | Op::Rename(..) => {
                self.apply_to_names(op).await;
            }
            Op::Write(..) | Op::Truncate(..) | Op::Speckle(..) | Op::Read(..) => {
                self.apply_to_data(op).await;
            }
            Op::Chmod(ino, mode) => {
                let ino = self.pick(ino, FILE);
                let change = SetAttr { mode: Some(mode), ..SetAttr::default() };
                self.real.setattr(ino, change).await.unwrap();
                self.plain.node(ino).mode = self.plain.node(ino).mode & TYPE | mode;
            }
            Op::Xattr(ino, name, len) => {
                let (ino, name) =
                    (self.pick(ino, FILE), [b"user.", &name[..name.len().min(250)]].concat());
                if let Some(value) = len.map(|len| self.fresh_bytes(len)) {
                    self.real.set_xattr(ino, &name, &value, XattrMode::Either).await.unwrap();
                    self.plain.node(ino).xattrs.insert(name, value);
                } else {
                    let removed = self.plain.node(ino).xattrs.remove(&name).map(drop);
                    assert_eq!(
                        self.real.remove_xattr(ino, &name).await,
                        removed.ok_or(Errno::NODATA)
                    );
                }
            }
            Op::ForgetOrphans => {
                self.plain.forget_orphans().into_iter().for_each(|ino| self.real.forget(ino));
            }
            Op::Save => {
                self.session.stall(false);
                assert_eq!(self.real.save().await, Ok(self.session.position()));
                let saved = picture::of_workspace(&self.session.saved()).await;
                assert_eq!(saved, picture::of_plain(&self.plain));
            }
            Op::StallAndCut => {
                self.session.stall(true);
                let _ = tokio::time::timeout(Duration::from_millis(10), self.real.save()).await;
            }
            Op::Wait => {
                self.session.stall(false);
                tokio::time::sleep(Duration::from_millis(1500)).await;
            }
            Op::HandOver => {
                self.session.stall(false);
                let last_save = self.real.freeze().await.unwrap();
                let (state, space) =
                    (self.real.hand_over(last_save).await.unwrap(), self.real.space());
                let host = self.session.host(Limits::default());
                self.real = Workspace::inherit(&host, &self.grant, OWNER, state).unwrap();
                assert_eq!(self.real.space(), space);
            }
            Op::Crash => {
                self.real.fail(Error::internal("crashed"));
                self.grant = self.session.acquire();
                self.real =
                    Workspace::open(&self.session.host(Limits::default()), &self.grant, OWNER);
                self.check_new_records().await;
                self.history.truncate(1);
                self.plain = self.history[0].1.clone();
                self.plain.forget_orphans();
            }
        }
        self.history.push((picture::of_plain(&self.plain), self.plain.clone()));
        self.check_new_records().await;
        for &ino in self.plain.nodes.keys() {
            let seen = picture::of_inode(&self.real, ino).await;
            assert_eq!(seen, picture::of_plain_inode(&self.plain, ino), "inode {ino}");
        }
    }

    async fn make(&mut self, dir: u64, name: &[u8], kind: u32) -> Option<u64> {
        let made = self.real.make(dir, name, new(kind)).await;
        assert_eq!(made.map(drop), self.plain.check_free(dir, name));
        let ino = made.ok()?.ino;
        let target = if kind == SYMLINK { new(kind).target } else { b"" };
        let data = target.iter().copied().map(Some).collect();
        self.plain.add((dir, name), ino, Node { mode: new(kind).mode, data, ..Node::default() });
        Some(ino)
    }

    async fn write(&mut self, ino: u64, at: Option<usize>, len: usize) {
        let bytes = self.fresh_bytes(len);
        let at = at.unwrap_or(self.plain.node(ino).data.len());
        let expected = self.plain.data(ino).map(|data| {
            if len > 0 {
                data.resize(data.len().max(at + len), None);
                data.splice(at..at + len, bytes.iter().copied().map(Some));
            }
        });
        assert_eq!(self.real.write(ino, at as u64, &bytes, false).await, expected);
    }

    async fn apply_to_names(&mut self, op: Op) {
        match op {
            Op::Make(dir, name, kind) => _ = self.make(self.pick(dir, DIRECTORY), name, kind).await,
            Op::MakeUnnamed(dir) => {
                let dir = self.pick(dir, DIRECTORY);
                let made = self.real.make_unnamed(dir, new(FILE)).await;
                assert_eq!(made.map(drop), self.plain.check_directory(dir));
                let node = Node { mode: new(FILE).mode, is_linkable: true, ..Node::default() };
                self.plain.nodes.extend(made.map(|attr| (attr.ino, node)));
            }
            Op::Link(ino, dir, name) => {
                let (ino, dir) = (self.pick(ino, FILE), self.pick(dir, DIRECTORY));
                let linked = self.real.link(ino, dir, name).await;
                assert_eq!(linked.map(drop), self.plain.link(ino, dir, name));
            }
            Op::Remove(dir, name, as_directory) => {
                let (dir, name) = (self.pick(dir, DIRECTORY), name);
                let removed = match as_directory {
                    true => self.real.rmdir(dir, name).await,
                    false => self.real.unlink(dir, name).await,
                };
                assert_eq!(removed, self.plain.remove(dir, name, as_directory));
            }
            Op::Rename(from_dir, from_name, to_dir, to_name, how) => {
                let from = (self.pick(from_dir, DIRECTORY), from_name);
                let to = (self.pick(to_dir, DIRECTORY), to_name);
                let renamed = self.real.rename(from, to, how).await;
                assert_eq!(renamed, self.plain.rename(from, to, how));
                if let (Ok(()), RenameMode::Whiteout { .. }) = (renamed, how)
                    && self.plain.entry(from.0, from.1) == Ok(None)
                {
                    let ino = self.real.lookup(from.0, from.1).await.unwrap().unwrap().ino;
                    self.plain.add(from, ino, Node { mode: CHAR_DEVICE, ..Node::default() });
                }
            }
            _ => unreachable!(),
        }
    }

    async fn apply_to_data(&mut self, op: Op) {
        match op {
            Op::Write(ino, at, len) => self.write(self.pick(ino, FILE), at, len).await,
            Op::Truncate(ino, size) => {
                let ino = self.pick(ino, FILE);
                let change = SetAttr { size: Some(size as u64), ..SetAttr::default() };
                let expected = self.plain.data(ino).map(|data| data.resize(size, None));
                assert_eq!(self.real.setattr(ino, change).await.map(drop), expected);
            }
            Op::Speckle(ino, at, len) => {
                for at in (at..at + len).step_by(3) {
                    Box::pin(self.apply(Op::Write(ino, Some(at), 1))).await;
                }
            }
            Op::Read(ino, at, len) => {
                let ino = self.pick(ino, FILE);
                let read = self.real.read(ino, at as u64, len as u32).await;
                let part = self.plain.node(ino).bytes().into_iter().skip(at).take(len).collect();
                assert_eq!(read.map(|it| it.concat()), self.plain.data(ino).map(|_| part));
                for to in [Seek::Data, Seek::Hole] {
                    if self.plain.data(ino).is_ok() {
                        let found = self.real.seek(ino, at as u64, to).await;
                        assert_eq!(found, self.plain.seek(ino, at, to), "{to:?}");
                    }
                }
            }
            _ => unreachable!(),
        }
    }

    async fn check_new_records(&mut self) {
        while self.checked < self.session.position() {
            self.checked = self.checked.next();
            let tree = self.session.tree_at(self.checked);
            let saved = picture::of_workspace(&Workspace::read_only(tree.clone(), OWNER)).await;
            picture::check_keys(&tree, &saved).await;
            let moment = self.history.iter().position(|(picture, _)| *picture == saved);
            self.history.drain(..moment.expect("a record holds a state that never was"));
        }
    }
}

fn new(kind: u32) -> NewFile<'static> {
    NewFile { target: b"there", ..NewFile::new(kind | 0o644, OWNER) }
}

fn check(ops: Vec<Op>) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let mut harness = Harness::new().await;
        for op in ops.into_iter().chain([Op::Save, Op::ForgetOrphans, Op::Wait]) {
            harness.apply(op).await;
        }
        assert_eq!(harness.real.unsaved_bytes(), 0);
    });
}

proptest! {
    #[test]
    fn a_workspace_agrees_with_the_reference(ops in proptest::collection::vec(op(&[b"a", b"b", b"c"]), 1..150)) {
        check(ops);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn it_agrees_on_deep_wide_linked_and_fragmented_trees(
        shapes in proptest::collection::vec(shape(), 1..3),
        ops in proptest::collection::vec(op(&AWKWARD_NAMES), 1..60),
        is_saved: bool,
    ) {
        check(shapes.into_iter().chain(is_saved.then_some(Op::Save)).chain(ops).collect());
    }
}

#[test]
fn a_long_tail_is_folded_beside_further_changes() {
    let round = |n: usize| [Op::Write(0, Some(n % 7 * 1000), 3000), Op::Chmod(0, n as u32 % 2)];
    let rounds = (0..150).flat_map(|n| {
        [round(n).to_vec(), vec![Op::StallAndCut], round(n + 1).to_vec(), vec![Op::Save]]
    });
    check([Op::Make(0, b"a", FILE)].into_iter().chain(rounds.flatten()).collect());
}

/// A fold once joined neighbouring extents, under a record that then edited one of them.
#[test]
fn a_record_made_during_a_fold_means_the_same_after_it() {
    let mut ops = vec![Op::Make(0, b"a", FILE)];
    // The third record fills half the tail, so its answer starts a fold just as the next cut is due.
    for save in [Op::Save, Op::Save, Op::StallAndCut] {
        ops.extend([Op::Write(0, None, 45_000), save]);
    }
    ops.extend([Op::Speckle(0, 100_000, 10), Op::StallAndCut]);
    check(ops);
}
