//! Bounds what one Dockerfile can cost, since reading it and filling in its variables never yield.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use forklog_core::{Error, Result};

/// Each word is kept for the whole build. A command for a shell counts as none.
const WORDS_MAX: usize = 16_384;
/// In bytes that are copied or compared.
const WORK_MAX: usize = 64 << 20;

#[derive(Default)]
pub struct Budget {
    words: AtomicUsize,
    work: AtomicUsize,
}

impl Budget {
    pub fn keep_words(&self, count: usize) -> Result<()> {
        match self.words.fetch_add(count, Relaxed) + count <= WORDS_MAX {
            true => Ok(()),
            false => Err(Error::invalid(format!(
                "a Dockerfile has at most {WORDS_MAX} words, apart from commands for a shell"
            ))),
        }
    }

    pub fn spend(&self, work: usize) -> Result<()> {
        match self.work.fetch_add(work, Relaxed) + work <= WORK_MAX {
            true => Ok(()),
            false => Err(Error::invalid("the Dockerfile sets, uses or trims variables too often")),
        }
    }
}
