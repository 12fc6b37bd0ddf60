//! Reads the members of a ustar, GNU or pax archive.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind::UnexpectedEof};
use std::ops::Range;

use bytes::Bytes;
use forklog_core::{Error, Reservation, Result, Timestamp};
use tar::{EntryType, GnuExtSparseHeader, GnuHeader, GnuSparseHeader, Header};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_util::io::InspectReader;

use super::pax::{self, parse};
use super::{BLOCK_BYTES, FilesDigest, malformed, padding};
use crate::{cleaned, components};

/// For all the extensions of one member.
const EXTENSION_BYTES_MAX: u64 = 1 << 20;
/// Far more than any blocking factor pads an archive with.
const TRAILER_BYTES_MAX: u64 = 64 << 20;
/// What one run of a sparse file costs until its data is read.
const RUN_COST_BYTES: u64 = 64;

/// The type of the header that `tar --label` writes, which stands for no file.
const GNU_LABEL: u8 = b'V';
const GNU_DUMPED_DIRECTORY: u8 = b'D';
// Where these are in a header.
const CHECKSUM_FIELD: Range<usize> = 148..156;
const DEVICE_FIELDS: Range<usize> = 329..345;

/// What an archive says of one name.
pub struct Member {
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

pub struct Reader<'a, R> {
    input: R,
    position: u64,
    job: &'a Reservation,
    /// Whether to read it as Go's library does, which unpacks layers in every container runtime.
    is_layer: bool,
    /// Without its end-of-archive block, only a digest can show that no member is missing.
    needs_end: bool,
    /// Hashes the members and their data, but not the headers that describe them.
    files: Option<&'a mut FilesDigest>,
}

/// The runs of a sparse file, as offsets and lengths in turn.
type SparseMap = Vec<u64>;

impl<'a, R: AsyncRead + Unpin> Reader<'a, R> {
    pub fn new(input: R, job: &'a Reservation) -> Self {
        Self { input, position: 0, job, is_layer: false, needs_end: true, files: None }
    }

    pub(crate) fn digesting(input: R, job: &'a Reservation, files: &'a mut FilesDigest) -> Self {
        Self { files: Some(files), ..Self::new(input, job) }
    }

    /// A layer's digest shows that it is whole, so its end may be left off or followed by anything.
    pub fn of_layer(input: R, job: &'a Reservation) -> Self {
        Self { needs_end: false, ..Self::like_layer(input, job) }
    }

    /// For an archive that Docker would read as it reads a layer, but that has no digest.
    pub fn like_layer(input: R, job: &'a Reservation) -> Self {
        Self { is_layer: true, ..Self::new(input, job) }
    }

    /// The next `len` bytes, all of which the caller must read.
    pub fn data(&mut self, len: u64) -> impl AsyncRead + Unpin {
        self.position = self.position.saturating_add(len);
        let files = &mut self.files;
        InspectReader::new((&mut self.input).take(len), move |bytes| {
            files.iter_mut().for_each(|files| files.add_data(bytes));
        })
    }

    pub async fn bytes(&mut self, len: usize) -> Result<Bytes> {
        let mut bytes = vec![0; len];
        self.data(len as u64).read_exact(&mut bytes).await.map_err(unreadable)?;
        Ok(bytes.into())
    }

    /// The caller reads each member's data before it asks for the next.
    pub async fn next(&mut self) -> Result<Option<Member>> {
        let mut files = self.files.take();
        let member = self.read_headers().await?;
        if let (Some(files), Some(member)) = (&mut files, &member) {
            files.add(member);
        }
        self.files = files;
        Ok(member)
    }

    async fn read_headers(&mut self) -> Result<Option<Member>> {
        let (mut records, start) = (Vec::new(), self.position);
        loop {
            let padding = padding(self.position);
            let mut block = Vec::with_capacity(padding + BLOCK_BYTES);
            self.data((padding + BLOCK_BYTES) as u64)
                .read_to_end(&mut block)
                .await
                .map_err(unreadable)?;
            if block.len() < padding + BLOCK_BYTES {
                let has_ended = !self.needs_end && records.is_empty() && is_zeros(&block);
                return if has_ended { Ok(None) } else { Err(unreadable(UnexpectedEof.into())) };
            }
            let block = block.split_off(padding);
            if is_zeros(&block) && records.is_empty() {
                return self.read_trailer().await.map(|()| None);
            }
            let header = Header::from_byte_slice(&block);
            if !has_checksum(header) {
                return Err(malformed("it is damaged, or not an uncompressed tar archive"));
            }
            let kind = header.entry_type();
            if kind.as_byte() == GNU_LABEL {
                records.clear();
                continue;
            }
            let size = or_blank(header.entry_size(), &header.as_old().size).map_err(bad("size"))?;
            let key = match kind {
                EntryType::GNULongName => Some("path"),
                EntryType::GNULongLink => Some("linkpath"),
                EntryType::XHeader | EntryType::XGlobalHeader => None,
                _ if kind.as_byte() == GNU_DUMPED_DIRECTORY => {
                    return self.dumped_directory(header, size, records).await.map(Some);
                }
                _ if self.is_layer => {
                    return self.layer_member(header, size, records).await.map(Some);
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
            let second_block = (end + 2 * BLOCK_BYTES as u64).saturating_sub(self.position);
            let checked = if self.is_layer { second_block as usize } else { buffer.len() };
            match self.input.read(&mut buffer).await.map_err(unreadable)? {
                0 => return Ok(()),
                len if is_zeros(&buffer[..len.min(checked)]) => self.position += len as u64,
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
        // A record with no value stands for none.
        let get = |key: &str| records.get(key.as_bytes()).filter(|it| !it.is_empty()).cloned();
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
            None => {
                let seconds = or_blank(header.mtime(), &header.as_old().mtime);
                Timestamp { seconds: seconds.map_err(bad("mtime"))? as i64, nanos: 0 }
            }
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
            mode: (or_blank(header.mode(), &header.as_old().mode).map_err(bad("mode"))? & 0o7777)
                as u16,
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

    /// Only a file has data, whatever size another header gives, and ACLs count only as xattrs.
    async fn layer_member(
        &mut self,
        header: &Header,
        size: u64,
        mut records: Vec<(Bytes, Bytes)>,
    ) -> Result<Member> {
        use EntryType::{Block, Char, Directory, Fifo, Link, Symlink};
        let is_bare =
            matches!(header.entry_type(), Block | Char | Directory | Fifo | Link | Symlink);
        let is_acl = |key: &Bytes| pax::ACL_KEYS.iter().any(|(it, _)| key == it);
        records.retain(|(key, _)| !(is_acl(key) || is_bare && key == "size"));
        let mut member = self.member(header, if is_bare { 0 } else { size }, records).await?;
        // What would climb out of the image stays as it is, and is refused.
        let clean = |path: &mut Bytes| {
            let climbs = components(path).any(|name| name == b"..");
            if let Some(clean) = climbs.then(|| cleaned(path)).flatten() {
                *path = clean.into();
            }
        };
        clean(&mut member.path);
        if member.kind == Link {
            clean(&mut member.link);
        }
        Ok(member)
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
    let fields = &header.as_bytes()[DEVICE_FIELDS];
    let major = or_blank(header.device_major(), &fields[..8]).ok()?.unwrap_or(0);
    let minor = or_blank(header.device_minor(), &fields[8..]).ok()?.unwrap_or(0);
    rustix::fs::makedev(major, minor).try_into().ok()
}

/// Some old writers add the bytes up as signed numbers.
fn has_checksum(header: &Header) -> bool {
    let mut block = *header.as_bytes();
    block[CHECKSUM_FIELD].fill(b' ');
    let sum = |number: fn(u8) -> i64| block.into_iter().map(number).sum::<i64>();
    let sums = [sum(i64::from), sum(|byte| byte.cast_signed().into())];
    header.cksum().is_ok_and(|given| sums.contains(&given.into()))
}

/// A number that is left blank is zero.
fn or_blank<T: Default>(number: io::Result<T>, field: &[u8]) -> io::Result<T> {
    if field.iter().all(|byte| matches!(byte, 0 | b' ')) { Ok(T::default()) } else { number }
}

fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|&byte| byte == 0)
}

/// The library's own messages are left out, since they quote the archive's text unescaped.
fn bad<E>(what: &str) -> impl Fn(E) -> Error {
    move |_| malformed(format!("bad {what}"))
}

pub(crate) fn unreadable(cause: io::Error) -> Error {
    // A registry's own failure comes through the readers that are stacked on it.
    if let Some(own) = cause.get_ref().and_then(|it| it.downcast_ref::<Error>()) {
        return own.clone();
    }
    match cause.kind() {
        UnexpectedEof => malformed("it is cut short"),
        // A decompressor gives these.
        io::ErrorKind::InvalidData | io::ErrorKind::InvalidInput | io::ErrorKind::Other => {
            malformed("it is damaged")
        }
        _ => Error::unavailable(format!("the archive stopped arriving: {cause}")),
    }
}
