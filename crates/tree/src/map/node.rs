//! One node of a map, searched in place in its plain bytes.

use bytes::Bytes;
use forklog_core::{ChunkRef, Error, Result};

const VERSION: u8 = 1;
/// Far more than any map needs, and it bounds the recursion that a damaged one can cause.
const LEVEL_MAX: u8 = 32;

/// A key and its value. In a branch, the first key under a child and that child's `ChunkRef`.
pub(crate) type Item = (Bytes, Bytes);

pub(crate) struct Node {
    /// Leaves are at level 0.
    pub level: u8,
    /// One for each item of a branch.
    pub children: Vec<ChunkRef>,
    bytes: Bytes,
    places: Vec<Place>,
}

#[derive(Clone, Copy)]
struct Place {
    key: u32,
    value: u32,
    end: u32,
}

impl Node {
    pub fn encode(level: u8, items: &[Item]) -> Bytes {
        let mut bytes = vec![VERSION, level];
        for (key, value) in items {
            let lengths = (key.len() as u32, value.len() as u32);
            bytes = postcard::to_extend(&lengths, bytes).expect("a vector has room");
            bytes.extend_from_slice(key);
            bytes.extend_from_slice(value);
        }
        bytes.into_boxed_slice().into()
    }

    pub fn decode(bytes: Bytes) -> Result<Self> {
        match bytes.first() {
            Some(&version) if version != VERSION => {
                Err(Error::unknown_version("a map node", version))
            }
            _ => Self::parse(bytes).ok_or_else(|| Error::corrupt("a map node is malformed")),
        }
    }

    fn parse(bytes: Bytes) -> Option<Self> {
        let (&[_, level], mut rest) = bytes.split_first_chunk()?;
        let (mut places, mut children) = (Vec::new(), Vec::new());
        let mut previous = None;
        while !rest.is_empty() {
            let (key_len, value_len): (u32, u32);
            ((key_len, value_len), rest) = postcard::take_from_bytes(rest).ok()?;
            let start = (bytes.len() - rest.len()) as u32;
            let key = rest.split_off(..key_len as usize)?;
            let value = rest.split_off(..value_len as usize)?;
            if previous.replace(key) >= Some(key) {
                return None;
            }
            if level > 0 {
                children.push(postcard::from_bytes(value).ok()?);
            }
            let value = start + key_len;
            places.push(Place { key: start, value, end: value + value_len });
        }
        places.shrink_to_fit();
        let is_valid = level == 0 || (level <= LEVEL_MAX && !children.is_empty());
        is_valid.then_some(Self { level, children, bytes, places })
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.places) + size_of_val(&*self.children)
    }

    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn key(&self, index: usize) -> &[u8] {
        self.key_at(self.places[index])
    }

    pub fn value(&self, index: usize) -> &[u8] {
        let Place { value, end, .. } = self.places[index];
        &self.bytes[value as usize..end as usize]
    }

    /// Part of this node, with no copy.
    pub fn share(&self, part: &[u8]) -> Bytes {
        self.bytes.slice_ref(part)
    }

    pub fn item(&self, index: usize) -> Item {
        (self.share(self.key(index)), self.share(self.value(index)))
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        (0..self.len()).map(|index| self.item(index))
    }

    /// Where `key` is, or where it would go.
    pub fn search(&self, key: &[u8]) -> Result<usize, usize> {
        self.places.binary_search_by(|&place| self.key_at(place).cmp(key))
    }

    pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.search(key).ok().map(|index| self.value(index))
    }

    /// Whether no other leaf of its map can hold `key`.
    pub fn spans(&self, key: &[u8]) -> bool {
        self.len() > 0 && self.key(0) <= key && key <= self.key(self.len() - 1)
    }

    /// The child of a branch that `key` belongs under.
    pub fn child_for(&self, key: &[u8]) -> usize {
        self.search(key).unwrap_or_else(|after| after.saturating_sub(1))
    }

    fn key_at(&self, place: Place) -> &[u8] {
        &self.bytes[place.key as usize..place.value as usize]
    }
}
