//! Matches a path against all the rules at once, with no backtracking.
//!
//! Each part of each rule has a bit, and so does each rule's end. A bit is set while the path so far
//! has matched all that comes before it in its rule. The Python client's `_patterns` does the same.

use std::collections::BTreeSet;

use forklog_core::{Error, Result};
use forklog_protocol::api::{ContextRule, PatternPart};

/// The most rules that a file may have stay below this unless they use hundreds of characters.
const TABLE_BYTES_MAX: usize = 2 << 20;

type Bits = Vec<u64>;

/// Says which paths of a context a build may see.
pub struct ContextFilter {
    /// Where each run of code points starts that no pattern tells apart.
    runs: Vec<u32>,
    /// For each run, the parts that take one of its characters.
    takers: Vec<Bits>,
    masks: Vec<Masks>,
}

/// What 64 of the bits stand for.
#[derive(Clone, Copy, Default)]
struct Masks {
    names: u64,
    paths: u64,
    directories: u64,
    ends: u64,
    /// All the bits of the rules that send.
    sending: u64,
}

impl ContextFilter {
    pub fn new(rules: &[ContextRule]) -> Result<Self> {
        let (mut starts, mut count) = (BTreeSet::from([0]), rules.len());
        for part in rules.iter().flat_map(|rule| &rule.parts) {
            count += 1;
            if let PatternPart::OneOf(ranges) = part {
                starts.extend(ranges.as_flattened());
            }
        }
        let (runs, words) = (Vec::from_iter(starts), count.div_ceil(64));
        if runs.len() * words * 8 > TABLE_BYTES_MAX {
            return Err(Error::invalid(
                "the patterns are too long for so many different characters",
            ));
        }
        let (mut takers, mut masks) =
            (vec![vec![0; words]; runs.len()], vec![Masks::default(); words]);
        let slots = rules.iter().flat_map(|rule| {
            rule.parts.iter().map(Some).chain([None]).map(|part| (part, rule.send))
        });
        for (index, (part, sends)) in slots.enumerate() {
            let (mask, bit) = (&mut masks[index / 64], 1 << (index % 64));
            mask.sending |= if sends { bit } else { 0 };
            match part {
                None => mask.ends |= bit,
                Some(PatternPart::Name) => mask.names |= bit,
                Some(PatternPart::Path) => mask.paths |= bit,
                Some(PatternPart::Directories) => mask.directories |= bit,
                Some(PatternPart::OneOf(ranges)) => {
                    for range in ranges {
                        let [start, end] = range.map(|at| runs.partition_point(|it| *it < at));
                        (start..end).for_each(|run| takers[run][index / 64] |= bit);
                    }
                }
            }
        }
        Ok(Self { runs, takers, masks })
    }

    pub fn keeps(&self, path: &[u8]) -> bool {
        self.follow(path).0
    }

    /// Unlike [`Self::keeps`], it holds for an ignored directory in which something may be kept.
    pub fn sends(&self, path: &[u8], is_directory: bool) -> bool {
        let (is_kept, _, may_match_below) = self.follow(path);
        is_kept || is_directory && may_match_below
    }

    /// Whether a rule that sends matches the path itself, or may match one below it.
    pub fn names(&self, path: &[u8]) -> bool {
        let (_, matches, may_match_below) = self.follow(path);
        matches || may_match_below
    }

    /// Says whether the path is kept, whether a rule that sends matches it, and whether one may below.
    fn follow(&self, path: &[u8]) -> (bool, bool, bool) {
        let (mut state, mut applied) = (self.start(), vec![0; self.masks.len()]);
        let mut answer = (true, false, false);
        for name in String::from_utf8_lossy(path).split('/') {
            name.chars().for_each(|character| self.step(&mut state, character));
            let is_kept = self.decide(&state, &mut applied);
            let matches =
                state.iter().zip(&self.masks).any(|(at, it)| at & it.sending & it.ends != 0);
            self.step(&mut state, '/');
            let is_open = state.iter().zip(&self.masks).any(|(at, it)| at & it.sending != 0);
            answer = (is_kept, matches, is_open);
        }
        answer
    }

    /// Each rule begins after the end of the one before.
    fn start(&self) -> Bits {
        let mut carries = (1, false);
        self.masks.iter().map(|mask| mask.after(mask.ends, 0, &mut carries)).collect()
    }

    fn step(&self, state: &mut Bits, character: char) {
        let run = self.runs.partition_point(|start| *start <= character as u32) - 1;
        let mut carries = (0, false);
        for ((at, mask), takers) in state.iter_mut().zip(&self.masks).zip(&self.takers[run]) {
            let may_end_here =
                mask.paths | if character == '/' { mask.directories } else { mask.names };
            *at =
                mask.after(*at & takers, *at & may_end_here, &mut carries) | *at & mask.directories;
        }
    }

    /// `applied` has the ends of the rules that applied to the directory, and gains those that do now.
    fn decide(&self, state: &Bits, applied: &mut Bits) -> bool {
        let mut is_kept = true;
        for ((at, mask), applied) in state.iter().zip(&self.masks).zip(applied) {
            let mut left = *applied | at & mask.ends;
            while left != 0 {
                let bit = 1 << left.trailing_zeros();
                let sends = mask.sending & bit != 0;
                *applied |= if sends && is_kept { 0 } else { bit };
                (is_kept, left) = (sends, left ^ bit);
            }
        }
        is_kept
    }
}

impl Masks {
    /// The bits that follow `passed`, with `staying`, and with all that those reach by matching nothing.
    /// Adding a bit to a run of parts that may be empty carries it to the end of that run.
    fn after(&self, passed: u64, staying: u64, carries: &mut (u64, bool)) -> u64 {
        let optional = self.names | self.paths | self.directories;
        let reached = passed << 1 | carries.0 | staying;
        let (sum, carry) = (reached & optional).carrying_add(optional, carries.1);
        *carries = (passed >> 63, carry);
        reached | sum ^ optional
    }
}
