//! Finds the files that a makefile says it can make, where neither git nor a name tells.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use forklog_core::Result;

use crate::files::{Files, Memo};
use crate::path::{Path, join, parents, split};

const NAMES: [&[u8]; 3] = [b"GNUmakefile", b"makefile", b"Makefile"];
const MAKEFILE_BYTES_MAX: u64 = 1 << 20;
/// How many directories above a file are searched for the nearest makefile.
const LEVELS_MAX: usize = 8;
/// Bounds the work of matching one name.
const PATTERNS_MAX: usize = 256;

pub struct Makefiles {
    files: Files,
    by_dir: Memo<Path, Option<Arc<Targets>>>,
}

/// The last components of one makefile's targets.
#[derive(Default)]
struct Targets {
    names: HashSet<Vec<u8>>,
    /// What comes before and after the `%`.
    patterns: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Makefiles {
    pub fn new(files: Files) -> Self {
        Self { files, by_dir: Memo::default() }
    }

    /// Whether the makefile of `dir` has a rule for the last component of `path`.
    pub async fn has_rule_in(&self, dir: &[u8], path: &[u8]) -> Result<bool> {
        Ok(self.of(dir).await?.is_some_and(|targets| targets.have(path)))
    }

    /// The same, for the nearest makefile above `path`.
    pub async fn has_rule_near(&self, path: &[u8]) -> Result<bool> {
        for dir in Vec::from_iter(parents(path).take(LEVELS_MAX)) {
            if let Some(targets) = self.of(dir).await? {
                return Ok(targets.have(path));
            }
        }
        Ok(false)
    }

    async fn of(&self, dir: &[u8]) -> Result<Option<Arc<Targets>>> {
        self.by_dir.get(dir.to_vec(), || self.read(dir)).await
    }

    async fn read(&self, dir: &[u8]) -> Result<Option<Arc<Targets>>> {
        for name in NAMES {
            let text = self.files.read(&join(dir, name), MAKEFILE_BYTES_MAX).await?;
            if !text.is_empty() {
                // The names take several times the room of their text.
                self.files.job().charge(8 * text.len() as u64).await?;
                return Ok(Some(Arc::new(Targets::of(&String::from_utf8_lossy(&text)))));
            }
        }
        Ok(None)
    }
}

impl Targets {
    /// It expands a target that is one variable, once, and follows no `include`.
    fn of(text: &str) -> Self {
        let text = text.replace("\\\r\n", " ").replace("\\\n", " ");
        let (mut words, mut variables) = (Vec::new(), HashMap::<_, Vec<_>>::new());
        for line in text.lines().filter(|line| !line.starts_with(['\t', '#'])) {
            let Some((left, right)) = line.find([':', '=']).map(|at| line.split_at(at)) else {
                continue;
            };
            match right.trim_start_matches(':').strip_prefix('=') {
                Some(value) => {
                    let name = left.trim_matches(['+', '?', ' ', '\t']);
                    variables.entry(name).or_default().extend(value.split_whitespace());
                }
                None => words.extend(left.split_whitespace()),
            }
        }
        let mut targets = Self::default();
        for word in words {
            let variable = word.strip_prefix('$').map(|it| it.trim_matches(['(', ')', '{', '}']));
            for word in variable.and_then(|name| variables.remove(name)).unwrap_or(vec![word]) {
                targets.add(word.rsplit('/').next().unwrap_or(word));
            }
        }
        targets
    }

    fn have(&self, path: &[u8]) -> bool {
        let name = split(path).map_or(path, |(_, name)| name);
        let fits =
            |(start, end): &(Vec<u8>, Vec<u8>)| name.starts_with(start) && name.ends_with(end);
        self.names.contains(name) || self.patterns.iter().any(fits)
    }

    fn add(&mut self, name: &str) {
        match name.split_once('%') {
            None => drop(self.names.insert(name.into())),
            Some(("", "")) => {}
            Some(_) if self.patterns.len() == PATTERNS_MAX => {}
            Some((start, end)) => self.patterns.push((start.into(), end.into())),
        }
    }
}
