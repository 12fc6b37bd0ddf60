//! Reads the members of a ustar, GNU or pax archive.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind::UnexpectedEof};
use std::ops::Range;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result, Timestamp};
use tar::{EntryType, GnuExtSparseHeader, GnuHeader, GnuSparseHeader, Header};
use tokio::io::{AsyncRead, AsyncReadExt, Take};

use super::pax::{self, parse};
use super::{BLOCK_BYTES, malformed, padding};

/// For all the extensions of one member.
const EXTENSION_BYTES_MAX: u64 = 1 << 20;
/// Far more than any blocking factor pads an archive with.
const TRAILER_BYTES_MAX: u64 = 64 << 20;
/// What one run of a sparse file costs until its data is read.
const RUN_COST_BYTES: u64 = 64;

/// The type of the header that `tar --label` writes, which stands for no file.
const GNU_LABEL: u8 = b'V';
const GNU_DUMPED_DIRECTORY: u8 = b'D';

/// What an archive says of one name.
pub(crate) struct Member {
    pub path: Bytes,
    pub kind: EntryType,
    pub mode: u16,
    pub uid: u32,
    pub gid: u32,
    /// A device's number, and otherwise zero.
    pub rdev: u32,
    pub mtime: Timestamp,
    pub btime: Option<Timestamp>,
    /// What a symlink or a hard link points to.
    pub link: Bytes,
    pub size: u64,
    /// The parts of a file that are not holes. Their bytes follow the header, end to end.
    pub data: Vec<Range<u64>>,
    /// Everything in its pax header. Its xattrs and ACLs are only here.
    pub records: BTreeMap<Bytes, Bytes>,
}

pub(crate) struct Reader<'a, R> {
    input: R,
    position: u64,
    job: &'a Reservation,
    /// Whether it may stop after any member, with no padding and no end-of-archive block.
    may_end_bare: bool,
}

/// The runs of a sparse file, as offsets and lengths in turn.
type SparseMap = Vec<u64>;

impl<'a, R: AsyncRead + Unpin> Reader<'a, R> {
    pub fn new(input: R, job: &'a Reservation) -> Self {
        Self { input, position: 0, job, may_end_bare: false }
    }

    /// Some tools leave the end off a layer, whose digest shows that it is whole.
    pub fn of_layer(input: R, job: &'a Reservation) -> Self {
        Self { may_end_bare: true, ..Self::new(input, job) }
    }

    /// The next `len` bytes, all of which the caller must read.
    pub fn data(&mut self, len: u64) -> Take<&mut R> {
        self.position = self.position.saturating_add(len);
        (&mut self.input).take(len)
    }

    pub async fn bytes(&mut self, len: usize) -> Result<Bytes> {
        let mut bytes = vec![0; len];
        self.input.read_exact(&mut bytes).await.map_err(unreadable)?;
        self.position += len as u64;
        Ok(bytes.into())
    }

    /// The caller reads each member's data before it asks for the next.
    pub async fn next(&mut self) -> Result<Option<Member>> {
        let (mut records, start) = (Vec::new(), self.position);
        loop {
            let padding = padding(self.position);
            let mut block = Vec::with_capacity(padding + BLOCK_BYTES);
            self.data((padding + BLOCK_BYTES) as u64)
                .read_to_end(&mut block)
                .await
                .map_err(unreadable)?;
            if block.len() < padding + BLOCK_BYTES {
                let has_ended = self.may_end_bare && records.is_empty() && is_zeros(&block);
                return if has_ended { Ok(None) } else { Err(unreadable(UnexpectedEof.into())) };
            }
            let block = block.split_off(padding);
            if is_zeros(&block) && records.is_empty() {
                return self.read_trailer().await.map(|()| None);
            }
            let header = Header::from_byte_slice(&block);
            let mut summed = header.clone();
            summed.set_cksum();
            if header.cksum().ok() != summed.cksum().ok() {
                return Err(malformed("it is damaged, or not an uncompressed tar archive"));
            }
            let kind = header.entry_type();
            if kind.as_byte() == GNU_LABEL {
                records.clear();
                continue;
            }
            let size = header.entry_size().map_err(bad("size"))?;
            let key = match kind {
                EntryType::GNULongName => Some("path"),
                EntryType::GNULongLink => Some("linkpath"),
                EntryType::XHeader | EntryType::XGlobalHeader => None,
                _ if kind.as_byte() == GNU_DUMPED_DIRECTORY => {
                    return self.dumped_directory(header, size, records).await.map(Some);
                }
                _ => return self.member(header, size, records).await.map(Some),
            };
            if size.saturating_add(self.position - start) > EXTENSION_BYTES_MAX {
                return Err(malformed(format!("a header is over {EXTENSION_BYTES_MAX} bytes")));
            }
            let mut value = self.bytes(size as usize).await?;
            if let Some(key) = key {
                value.truncate(value.iter().position(|&byte| byte == 0).unwrap_or(value.len()));
                records.push((key.into(), value));
            } else if kind == EntryType::XHeader {
                records.extend(pax::parse_records(value).ok_or(()).map_err(bad("pax header"))?);
            }
        }
    }

    /// Only zeros may follow the end. Anything else means that a header was wiped, or that another
    /// archive follows, and stopping here would silently lose files.
    async fn read_trailer(&mut self) -> Result<()> {
        let (end, mut buffer) = (self.position - BLOCK_BYTES as u64, vec![0; 64 << 10]);
        while self.position - end < TRAILER_BYTES_MAX {
            match self.input.read(&mut buffer).await.map_err(unreadable)? {
                0 => return Ok(()),
                len if is_zeros(&buffer[..len]) => self.position += len as u64,
                _ => break,
            }
        }
        Err(malformed(format!("it goes on after the end-of-archive block at byte {end}"))
            .with_hint(
                "it is damaged, or is several archives: join those with `tar --concatenate`",
            ))
    }

    async fn member(
        &mut self,
        header: &Header,
        size: u64,
        in_order: Vec<(Bytes, Bytes)>,
    ) -> Result<Member> {
        let records = BTreeMap::from_iter(in_order.iter().cloned());
        let get = |key: &str| records.get(key.as_bytes()).cloned();
        let number = |key| get(key).map(|it| parse(&it).ok_or(()).map_err(bad(key))).transpose();
        let time =
            |key| get(key).map(|it| pax::parse_time(&it).ok_or(()).map_err(bad(key))).transpose();
        // Some writers leave an owner's field blank. To `chown`, the largest id means no change.
        let id = |key, field: io::Result<u64>| {
            let id = u32::try_from(number(key)?.or(field.ok()).unwrap_or(0)).ok();
            id.filter(|id| *id != u32::MAX).ok_or(()).map_err(bad(key))
        };
        let mtime = match time("mtime")? {
            Some(mtime) => mtime,
            None => Timestamp { seconds: header.mtime().map_err(bad("mtime"))? as i64, nanos: 0 },
        };

        let (stored, kind) = (number("size")?.unwrap_or(size), header.entry_type());
        let real_size = number("GNU.sparse.realsize")?.or(number("GNU.sparse.size")?);
        let (size, map, stored) = match (header.as_gnu(), number("GNU.sparse.major")?, real_size) {
            (Some(gnu), ..) if kind.is_gnu_sparse() => {
                (gnu.real_size().map_err(bad("size"))?, self.gnu_map(gnu).await?, stored)
            }
            (_, Some(1), Some(size)) => {
                let start = self.position;
                let map = self.leading_map(stored).await?;
                (size, map, stored - (self.position - start))
            }
            (_, None | Some(0), Some(size)) => (size, header_map(&in_order)?, stored),
            _ if kind.is_gnu_sparse()
                || records.keys().any(|it| it.starts_with(b"GNU.sparse.")) =>
            {
                return Err(malformed("a sparse file is in an unknown form"));
            }
            _ => (stored, vec![0, stored], stored),
        };
        let short_link = || header.link_name_bytes().unwrap_or_default().into_owned().into();
        Ok(Member {
            path: (get("GNU.sparse.name").or_else(|| get("path")))
                .unwrap_or_else(|| header.path_bytes().into_owned().into()),
            kind,
            mode: (header.mode().map_err(bad("mode"))? & 0o7777) as u16,
            uid: id("uid", header.uid())?,
            gid: id("gid", header.gid())?,
            rdev: device_number(header).ok_or(()).map_err(bad("device number"))?,
            mtime,
            btime: time("LIBARCHIVE.creationtime")?,
            link: get("linkpath").unwrap_or_else(short_link),
            size,
            data: runs_of(&map, size, stored).ok_or(()).map_err(bad(SPARSE_MAP))?,
            records,
        })
    }

    /// Its data lists the names in it, for `tar --listed-incremental` to delete all others.
    async fn dumped_directory(
        &mut self,
        header: &Header,
        mut size: u64,
        records: Vec<(Bytes, Bytes)>,
    ) -> Result<Member> {
        while size > 0 {
            size -= self.bytes(size.min(EXTENSION_BYTES_MAX) as usize).await?.len() as u64;
        }
        Ok(Member { kind: EntryType::Directory, ..self.member(header, 0, records).await? })
    }

    /// In GNU tar's own format the map starts in the header, and goes on in blocks after it.
    async fn gnu_map(&mut self, header: &GnuHeader) -> Result<SparseMap> {
        let mut map = SparseMap::new();
        let mut add = |runs: &[GnuSparseHeader]| {
            for run in runs.iter().filter(|run| !run.is_empty()) {
                map.extend([run.offset()?, run.length()?]);
            }
            io::Result::Ok(())
        };
        add(&header.sparse).map_err(bad(SPARSE_MAP))?;
        let mut is_extended = header.is_extended();
        while is_extended {
            let mut block = GnuExtSparseHeader::new();
            self.job.charge(RUN_COST_BYTES * block.sparse.len() as u64).await?;
            block.as_mut_bytes().copy_from_slice(&self.bytes(BLOCK_BYTES).await?);
            add(&block.sparse).map_err(bad(SPARSE_MAP))?;
            is_extended = block.is_extended();
        }
        Ok(map)
    }

    /// In pax version 1.0 the data starts with a count, and then that many offsets and lengths, one
    /// to a line, padded to a whole block.
    async fn leading_map(&mut self, stored: u64) -> Result<SparseMap> {
        let (mut numbers, mut line, start) = (Vec::<u64>::new(), Vec::new(), self.position);
        let is_whole = |all: &[u64]| all.len() % 2 == 1 && all[0] == all.len() as u64 / 2;
        while !is_whole(&numbers) {
            if self.position - start + BLOCK_BYTES as u64 > stored || line.len() > BLOCK_BYTES {
                return Err(bad(SPARSE_MAP)(()));
            }
            let before = numbers.len();
            for byte in self.bytes(BLOCK_BYTES).await? {
                if byte != b'\n' {
                    line.push(byte);
                } else {
                    let number = parse(&std::mem::take(&mut line));
                    numbers.push(number.ok_or(()).map_err(bad(SPARSE_MAP))?);
                }
            }
            self.job.charge(RUN_COST_BYTES / 2 * (numbers.len() - before) as u64).await?;
        }
        Ok(numbers.split_off(1))
    }
}

const SPARSE_MAP: &str = "map of a sparse file";

/// Pax version 0.0 has a record for each number, and version 0.1 has one for them all.
fn header_map(records: &[(Bytes, Bytes)]) -> Result<SparseMap> {
    let keys: [&[u8]; 3] = [b"GNU.sparse.offset", b"GNU.sparse.numbytes", b"GNU.sparse.map"];
    let lists = records.iter().filter(|(key, _)| keys.contains(&&key[..]));
    let numbers = lists.flat_map(|(_, list)| list.split(|&byte| byte == b','));
    numbers.map(parse).collect::<Option<_>>().ok_or(()).map_err(bad(SPARSE_MAP))
}

/// `None` unless the runs are in order, lie within `size`, and add up to `stored`.
fn runs_of(map: &[u64], size: u64, stored: u64) -> Option<Vec<Range<u64>>> {
    let (pairs, []) = map.as_chunks() else { return None };
    let (mut runs, mut end, mut sum) = (Vec::new(), 0, 0);
    for &[start, len] in pairs {
        end = start.checked_add(len).filter(|&next| end <= start && next <= size)?;
        sum += len;
        runs.extend((len > 0).then_some(start..end));
    }
    (sum == stored).then_some(runs)
}

/// Linux has 12 bits for the major number, and 20 for the minor.
fn device_number(header: &Header) -> Option<u32> {
    if !matches!(header.entry_type(), EntryType::Char | EntryType::Block) {
        return Some(0);
    }
    let (major, minor) = (header.device_major().ok()??, header.device_minor().ok()??);
    rustix::fs::makedev(major, minor).try_into().ok()
}

fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// The library's own messages are left out, since they quote the archive's text unescaped.
fn bad<E>(what: &str) -> impl Fn(E) -> Error {
    move |_| malformed(format!("bad {what}"))
}

pub(crate) fn unreadable(cause: io::Error) -> Error {
    match cause.kind() {
        UnexpectedEof => malformed("it is cut short"),
        // A decompressor gives these.
        io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput | io::ErrorKind::Other => {
            malformed("it is damaged")
        }
        _ => Error::unavailable(format!("the archive stopped arriving: {cause}")),
    }
}
