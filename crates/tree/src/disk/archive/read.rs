//! Reads the members of a ustar, GNU or pax archive.

use std::collections::BTreeMap;
use std::io::ErrorKind::UnexpectedEof;
use std::ops::Range;

use bytes::Bytes;
use forklog_core::{Error, Result, Timestamp};
use tar::{EntryType, Header};
use tokio::io::{AsyncRead, AsyncReadExt};

use super::{BLOCK_BYTES, Member, XATTR_PREFIX, malformed, padding};

/// For all the extensions of one member, and again for its map of holes.
const EXTENSION_BYTES_MAX: u64 = 1 << 20;

type Extensions = BTreeMap<Bytes, Bytes>;

pub(super) struct Reader<R> {
    input: R,
    position: u64,
}

impl<R: AsyncRead + Unpin> Reader<R> {
    pub fn new(input: R) -> Self {
        Self { input, position: 0 }
    }

    pub async fn bytes(&mut self, len: usize) -> Result<Bytes> {
        let mut bytes = vec![0; len];
        self.input.read_exact(&mut bytes).await.map_err(|cause| match cause.kind() {
            UnexpectedEof => malformed("it is cut short"),
            _ => Error::unavailable(format!("the archive stopped arriving: {cause}")),
        })?;
        self.position += len as u64;
        Ok(bytes.into())
    }

    /// The caller reads each member's data before it asks for the next.
    pub async fn next(&mut self) -> Result<Option<Member>> {
        let (mut extensions, start) = (Extensions::new(), self.position);
        loop {
            self.bytes(padding(self.position)).await?;
            let block = self.bytes(BLOCK_BYTES).await?;
            if block.iter().all(|&byte| byte == 0) {
                return Ok(None);
            }
            let header = Header::from_byte_slice(&block);
            let mut summed = header.clone();
            summed.set_cksum();
            if header.cksum().ok() != summed.cksum().ok() {
                return Err(malformed("it is damaged, or not an uncompressed tar archive"));
            }
            let (kind, size) = (header.entry_type(), header.entry_size().map_err(malformed)?);
            let key = match kind {
                EntryType::GNULongName => Some("path"),
                EntryType::GNULongLink => Some("linkpath"),
                EntryType::XHeader | EntryType::XGlobalHeader => None,
                _ => return self.member(header, size, extensions).await.map(Some),
            };
            if size.saturating_add(self.position - start) > EXTENSION_BYTES_MAX {
                return Err(malformed(format!("a header is over {EXTENSION_BYTES_MAX} bytes")));
            }
            let mut value = self.bytes(size as usize).await?;
            if let Some(key) = key {
                value.truncate(value.iter().position(|&byte| byte == 0).unwrap_or(value.len()));
                extensions.insert(key.into(), value);
            } else if kind == EntryType::XHeader {
                parse_pax(value, &mut extensions).ok_or_else(|| malformed("bad pax header"))?;
            }
        }
    }

    async fn member(&mut self, header: &Header, size: u64, pax: Extensions) -> Result<Member> {
        let get = |key: &str| pax.get(key.as_bytes()).cloned();
        let number = |key: &str| {
            let bad = || malformed(format!("bad {key}"));
            get(key).map(|text| parse::<u64>(&text).ok_or_else(bad)).transpose()
        };
        let mtime = match get("mtime") {
            Some(text) => parse_time(&text).ok_or_else(|| malformed("bad mtime"))?,
            None => Timestamp { seconds: header.mtime().map_err(malformed)? as i64, nanos: 0 },
        };
        let stored = number("size")?.unwrap_or(size);
        let (size, data) = match (number("GNU.sparse.major")?, number("GNU.sparse.realsize")?) {
            (Some(1), Some(size)) => (size, self.sparse_map(stored, size).await?),
            _ if pax.keys().any(|key| key.starts_with(b"GNU.sparse.")) => {
                return Err(malformed("only sparse files of pax version 1.0 can be read"));
            }
            _ => (stored, Vec::from_iter((stored > 0).then_some(0..stored))),
        };
        let xattr = |(key, value): (&Bytes, &Bytes)| {
            Some((key.slice_ref(key.strip_prefix(XATTR_PREFIX)?), value.clone()))
        };
        let short_link = || header.link_name_bytes().unwrap_or_default().into_owned().into();
        Ok(Member {
            path: (get("GNU.sparse.name").or_else(|| get("path")))
                .unwrap_or_else(|| header.path_bytes().into_owned().into()),
            kind: header.entry_type(),
            mode: (header.mode().map_err(malformed)? & 0o7777) as u16,
            mtime,
            link: get("linkpath").unwrap_or_else(short_link),
            xattrs: pax.iter().filter_map(xattr).collect(),
            size,
            data,
        })
    }

    /// A count, and then that many offsets and lengths, one to a line, padded to a whole block.
    async fn sparse_map(&mut self, stored: u64, size: u64) -> Result<Vec<Range<u64>>> {
        let bad = || malformed("bad map of a sparse file");
        let (mut numbers, mut line, mut len) = (Vec::<u64>::new(), Vec::new(), 0);
        let is_whole = |all: &[u64]| all.len() % 2 == 1 && all[0] == all.len() as u64 / 2;
        while !is_whole(&numbers) {
            len += BLOCK_BYTES as u64;
            if len > stored.min(EXTENSION_BYTES_MAX) {
                return Err(bad());
            }
            for byte in self.bytes(BLOCK_BYTES).await? {
                match byte {
                    b'\n' => numbers.push(parse(&std::mem::take(&mut line)).ok_or_else(bad)?),
                    _ => line.push(byte),
                }
            }
        }
        let (mut data, mut end) = (Vec::new(), 0);
        for &[start, run] in numbers[1..].as_chunks().0 {
            let next = start.checked_add(run).filter(|&next| end <= start && next <= size);
            (end, len) = (next.ok_or_else(bad)?, len.saturating_add(run));
            data.push(start..end);
        }
        if len == stored { Ok(data) } else { Err(bad()) }
    }
}

/// Each record is `LENGTH KEY=VALUE\n`, and its length counts all of that.
fn parse_pax(mut rest: Bytes, extensions: &mut Extensions) -> Option<()> {
    while !rest.is_empty() {
        let space = rest.iter().position(|&byte| byte == b' ')?;
        let len: usize = parse(&rest[..space])?;
        let record = rest.get(space + 1..len)?.strip_suffix(b"\n")?;
        let equals = record.iter().position(|&byte| byte == b'=')?;
        extensions.insert(rest.slice_ref(&record[..equals]), rest.slice_ref(&record[equals + 1..]));
        rest = rest.slice(len..);
    }
    Some(())
}

fn parse<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// Decimal seconds, which may be negative.
fn parse_time(text: &[u8]) -> Option<Timestamp> {
    const NANOS: i128 = 1_000_000_000;
    let text = str::from_utf8(text).ok()?;
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanos: i128 = format!("{whole}{fraction:0<9.9}").parse().ok()?;
    let seconds = nanos.div_euclid(NANOS).try_into().ok()?;
    Some(Timestamp { seconds, nanos: nanos.rem_euclid(NANOS) as u32 })
}
