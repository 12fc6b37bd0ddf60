//! A digest of files' bytes that is the same wherever their holes lie.
//!
//! A file system may report a hole as data once it has been read. So files are hashed in fixed
//! blocks, each without the zeros at its end, and a block of only zeros adds nothing.

use blake3::Hasher;
use forklog_tree::Ino;

use crate::Digest;

/// What a stretch of a file has of one block.
pub struct Block<const BYTES: u64> {
    offset: u64,
    contents: Contents,
}

enum Contents {
    Whole(Option<Digest>),
    /// The rest of the block is a hole, or lies in another stretch.
    Partial(Vec<u8>),
}

#[derive(Default)]
pub struct Blocks<const BYTES: u64> {
    hasher: Hasher,
    /// The file, the number and the bytes so far of a block that comes in pieces.
    open: Option<((Ino, u64), Vec<u8>)>,
}

impl<const BYTES: u64> Block<BYTES> {
    /// `data` lies at `offset` in a file of that `size`.
    pub fn all_of(mut data: &[u8], mut offset: u64, size: u64) -> Vec<Self> {
        let mut blocks = Vec::new();
        while !data.is_empty() {
            let room = BYTES - offset % BYTES;
            let (bytes, rest) = data.split_at(data.len().min(room as usize));
            let end = offset + bytes.len() as u64;
            let contents = match room == BYTES && end == size.min(offset + room) {
                true => Contents::Whole(digest_of(bytes)),
                false => Contents::Partial(bytes.to_vec()),
            };
            blocks.push(Self { offset, contents });
            (data, offset) = (rest, end);
        }
        blocks
    }
}

impl<const BYTES: u64> Blocks<BYTES> {
    /// They must come in order.
    pub fn add(&mut self, ino: Ino, Block { offset, contents }: Block<BYTES>) {
        let place = (ino, offset / BYTES);
        if self.open.as_ref().is_some_and(|(open, _)| *open != place) {
            self.close();
        }
        match contents {
            Contents::Whole(digest) => self.add_whole(place, digest),
            Contents::Partial(piece) => {
                let (_, bytes) = self.open.get_or_insert((place, Vec::new()));
                bytes.resize((offset % BYTES) as usize, 0);
                bytes.extend(piece);
            }
        }
    }

    pub fn finish(mut self) -> Digest {
        self.close();
        self.hasher.finalize().into()
    }

    fn close(&mut self) {
        if let Some((place, bytes)) = self.open.take() {
            self.add_whole(place, digest_of(&bytes));
        }
    }

    fn add_whole(&mut self, (ino, number): (Ino, u64), digest: Option<Digest>) {
        if let Some(digest) = digest {
            self.hasher.update(&ino.0.to_le_bytes()).update(&number.to_le_bytes()).update(&digest);
        }
    }
}

fn digest_of(block: &[u8]) -> Option<Digest> {
    let last = block.iter().rposition(|byte| *byte != 0)?;
    Some(blake3::hash(&block[..=last]).into())
}
