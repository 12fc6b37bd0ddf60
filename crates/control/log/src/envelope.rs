//! The wrapping of every small stored object: `magic, version, postcard body, checksum`.

use bytes::Bytes;
use forklog_core::{Error, Result, encode_exactly};
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_BYTES: usize = 16;

/// What an envelope adds to its body.
pub const OVERHEAD_BYTES: usize = 4 + 1 + CHECKSUM_BYTES;

/// One kind of stored object.
pub struct Envelope {
    pub noun: &'static str,
    pub magic: [u8; 4],
    pub version: u8,
}

impl Envelope {
    pub fn seal(&self, body: &impl Serialize) -> Bytes {
        let head = [&self.magic[..], &[self.version]].concat();
        let mut bytes = encode_exactly(&head, body, CHECKSUM_BYTES);
        bytes.extend(checksum(&bytes));
        bytes.into()
    }

    /// The version that the bytes claim, for choosing the type to [`Self::open`] them as.
    pub fn version_of(&self, bytes: &[u8]) -> Option<u8> {
        bytes.get(self.magic.len()).copied()
    }

    /// `Corrupt` for damaged bytes, and [`Error::too_old`] for sound ones in a newer format.
    pub fn open<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T> {
        let damaged = |how: &str| Error::corrupt(format!("a stored {} {how}", self.noun));
        let (checked, _) = bytes
            .split_last_chunk()
            .filter(|(checked, sum)| checksum(checked) == **sum)
            .ok_or_else(|| damaged("fails its checksum"))?;
        let (&version, body) = checked
            .strip_prefix(&self.magic)
            .and_then(<[u8]>::split_first)
            .ok_or_else(|| damaged("is some other kind of object"))?;
        if version > self.version {
            return Err(Error::too_old(format!(
                "the stored {} has format version {version}, but this forklog reads up to {}",
                self.noun, self.version
            )));
        }
        postcard::from_bytes(body).map_err(|cause| damaged(&format!("is malformed: {cause}")))
    }
}

fn checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}
