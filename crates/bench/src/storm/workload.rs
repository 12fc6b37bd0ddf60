//! What parents write and children read, with the answers that the children must get.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use forklog_core::Result;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::data::{Generated, Repository, file_size, zipf};
use crate::system::Context;

/// Of a parent's files, one in this many replaces a tracked file. The rest are new.
const EDIT_ONE_IN: usize = 20;
const NEW_FILES_PER_DIRECTORY: usize = 32;

#[derive(Clone, Copy)]
pub struct Sizes {
    pub written_files: usize,
    pub written_bytes: usize,
    /// Half from the base, and half written by the parent.
    pub read_bytes: usize,
}

pub struct Base {
    pub repository: Repository,
    /// Indexes into its files, the most read first.
    popularity: Vec<usize>,
}

impl Base {
    pub fn new(repository: Repository, rng: &mut SmallRng) -> Self {
        let mut popularity = Vec::from_iter(0..repository.files.len());
        popularity.shuffle(rng);
        Self { repository, popularity }
    }
}

pub struct Parent<'a> {
    base: &'a Base,
    sizes: Sizes,
    /// In the order of writing.
    pub files: Vec<Generated>,
    by_path: BTreeMap<String, usize>,
    /// The lines of `git status --porcelain`.
    pub status: BTreeSet<String>,
}

impl<'a> Parent<'a> {
    pub fn plan(base: &'a Base, sizes: Sizes, seed: u64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(seed);
        let tracked = &base.repository.files;
        let weights = Vec::from_iter((0..sizes.written_files).map(|_| file_size(rng)));
        let scale = sizes.written_bytes as f64 / weights.iter().sum::<usize>() as f64;

        let (mut files, mut status, mut dir) = (Vec::new(), BTreeSet::new(), String::new());
        for (number, weight) in weights.into_iter().enumerate() {
            let len = (weight as f64 * scale) as usize + 1;
            if number % NEW_FILES_PER_DIRECTORY == 0 {
                // At the top, where no rule of the repository's own hides it.
                dir = format!("out-{number}/");
                status.insert(format!("?? {dir}"));
            }
            let (victim, old_len) = &tracked[rng.random_range(0..tracked.len())];
            let is_source = victim.ends_with(".c") && !victim.contains(' ') && *old_len != len;
            let is_edit =
                number % EDIT_ONE_IN == 1 && is_source && status.insert(format!(" M {victim}"));
            let path = if is_edit { victim.clone() } else { format!("{dir}part{number}.dat") };
            files.push(Generated { path, len, seed: rng.random(), compressible: rng.random() });
        }
        let by_path = files.iter().enumerate().map(|(i, file)| (file.path.clone(), i)).collect();
        Self { base, sizes, files, by_path, status }
    }

    /// Splits the files before the last fiftieth of their bytes.
    pub fn early_and_late(&self) -> (&[Generated], &[Generated]) {
        let mut late_bytes = 0;
        let first_late = self.files.iter().rposition(|file| {
            late_bytes += file.len;
            late_bytes >= self.sizes.written_bytes / 50
        });
        self.files.split_at(first_late.unwrap_or(0))
    }

    /// Popular files of the base and recent ones of the parent are the likeliest, so working sets
    /// overlap only in part.
    pub fn working_set(&self, rng: &mut SmallRng) -> Vec<String> {
        let half = self.sizes.read_bytes / 2;
        let Base { repository, popularity } = self.base;
        let mut paths = pick(rng, half, popularity.len(), |rank| {
            let (path, len) = &repository.files[popularity[rank]];
            (path, *len)
        });
        paths.extend(pick(rng, half, self.files.len(), |rank| {
            let file = &self.files[self.files.len() - 1 - rank];
            (&file.path, file.len)
        }));
        paths.shuffle(rng);
        paths
    }

    /// Worked out from the base's own directory and the seeds, with neither side's help.
    pub fn checksum(&self, paths: &[String]) -> Result<[u8; 32]> {
        let mut hasher = blake3::Hasher::new();
        for path in paths {
            hasher.update(&match self.by_path.get(path) {
                Some(index) => self.files[*index].bytes(),
                None => fs::read(self.base.repository.dir.join(path)).doing(path)?,
            });
        }
        Ok(hasher.finalize().into())
    }

    pub fn source_files(&self) -> usize {
        self.base.repository.files.iter().filter(|(path, _)| path.ends_with(".c")).count()
    }
}

/// Distinct files up to `bytes` in all, and none so large as to be most of that.
fn pick<'a>(
    rng: &mut SmallRng,
    bytes: usize,
    ranks: usize,
    file: impl Fn(usize) -> (&'a String, usize),
) -> Vec<String> {
    let (mut seen, mut paths, mut total) = (BTreeSet::new(), Vec::new(), 0);
    while total < bytes && seen.len() < ranks {
        let rank = zipf(rng, ranks);
        let (path, len) = file(rank);
        if seen.insert(rank) && len <= bytes / 10 {
            paths.push(path.clone());
            total += len;
        }
    }
    paths
}
