//! A file system as two plain maps.

use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    Dir,
    File(Vec<u8>),
    Symlink(String),
}

/// All that a merge compares.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Value {
    pub body: Body,
    pub mode: u16,
    pub xattr: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Node {
    pub value: Value,
    pub mtime: i64,
}

/// An operation that a real file system would refuse does nothing.
#[derive(Clone, Debug, Default)]
pub struct Fs {
    /// The root is the empty path.
    pub names: BTreeMap<String, u64>,
    pub nodes: BTreeMap<u64, Node>,
    /// The time of each change, and the last inode number given out.
    pub clock: i64,
    /// Those of its image, if it is one.
    pub variables: Option<Vec<String>>,
}

pub fn parent(path: &str) -> &str {
    path.rsplit_once('/').map_or("", |(dir, _)| dir)
}

pub fn is_within(path: &str, dir: &str) -> bool {
    path.strip_prefix(dir).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

impl Fs {
    pub fn new() -> Self {
        let mut fs = Self::default();
        fs.create("", Body::Dir);
        fs
    }

    pub fn value(&self, path: &str) -> Option<&Value> {
        Some(&self.nodes[self.names.get(path)?].value)
    }

    pub fn values(&self) -> BTreeMap<String, Value> {
        self.names.iter().map(|(path, ino)| (path.clone(), self.nodes[ino].value.clone())).collect()
    }

    /// Each regular file as `path=text`.
    pub fn listing(&self) -> Vec<String> {
        let line = |(path, value): (String, Value)| match value.body {
            Body::File(bytes) => Some(format!("{path}={}", String::from_utf8_lossy(&bytes))),
            _ => None,
        };
        self.values().into_iter().filter_map(line).collect()
    }

    pub fn mtime(&self, path: &str) -> i64 {
        self.nodes[&self.names[path]].mtime
    }

    pub fn is_dir(&self, path: &str) -> bool {
        self.value(path).is_some_and(|value| value.body == Body::Dir)
    }

    pub fn names_of(&self, ino: u64) -> BTreeSet<&str> {
        self.names.iter().filter(|(_, it)| **it == ino).map(|(path, _)| &path[..]).collect()
    }

    pub fn are_linked(&self, left: &str, right: &str) -> bool {
        self.names.contains_key(left) && self.names.get(left) == self.names.get(right)
    }

    /// Also makes the directories above it. Says whether it is a directory afterwards.
    pub fn mkdir(&mut self, path: &str) -> bool {
        if !self.names.contains_key(path) && self.mkdir(parent(path)) {
            self.create(path, Body::Dir);
        }
        self.is_dir(path)
    }

    /// In place, if the file exists.
    pub fn write(&mut self, path: &str, bytes: impl AsRef<[u8]>) {
        match self.value(path).map(|value| &value.body) {
            Some(Body::File(_)) => {
                self.change(path, |it| it.body = Body::File(bytes.as_ref().into()))
            }
            _ => self.replace(path, Body::File(bytes.as_ref().into())),
        }
    }

    /// With a new inode, as an editor that saves by renaming does.
    pub fn replace(&mut self, path: &str, body: Body) {
        if self.mkdir(parent(path)) {
            self.remove(path);
            self.create(path, body);
        }
    }

    pub fn change(&mut self, path: &str, change: impl FnOnce(&mut Value)) {
        if let Some(node) = self.names.get(path).and_then(|ino| self.nodes.get_mut(ino)) {
            self.clock += 1;
            node.mtime = self.clock;
            change(&mut node.value);
        }
    }

    /// With everything below it.
    pub fn remove(&mut self, path: &str) {
        self.names.retain(|it, _| !is_within(it, path));
        let named: BTreeSet<_> = self.names.values().collect();
        self.nodes.retain(|ino, _| named.contains(ino));
    }

    pub fn rename(&mut self, from: &str, to: &str) {
        let is_nested = is_within(to, from) || is_within(from, to);
        if self.names.contains_key(from) && !is_nested && self.mkdir(parent(to)) {
            self.remove(to);
            let moved: Vec<_> =
                self.names.extract_if(.., |path, _| is_within(path, from)).collect();
            self.names.extend(moved.into_iter().map(|(it, ino)| (it.replacen(from, to, 1), ino)));
        }
    }

    pub fn link(&mut self, from: &str, to: &str) {
        let Some(&ino) = self.names.get(from).filter(|_| !self.is_dir(from)) else { return };
        if !is_within(from, to) && self.mkdir(parent(to)) {
            self.remove(to);
            self.names.insert(to.into(), ino);
        }
    }

    fn create(&mut self, path: &str, body: Body) {
        self.clock += 1;
        let value =
            Value { mode: if body == Body::Dir { 0o755 } else { 0o644 }, body, xattr: None };
        self.names.insert(path.into(), self.clock as u64);
        self.nodes.insert(self.clock as u64, Node { value, mtime: self.clock });
    }
}
