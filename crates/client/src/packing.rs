//! Reads a file or a directory of this machine as the source of a `put`.

use std::fs::{self, File, Metadata};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use forklog_core::{Error, Result, Timestamp};
use forklog_disk::{PlainMember, TarKind};
use forklog_protocol::api::{FilePath, PutFile, PutKind};
use futures::Stream;
use tokio::sync::mpsc;

const PERMISSION_BITS: u32 = 0o1777;
const READ_BYTES: usize = 512 << 10;

/// A file, or the archive of a directory, which a thread reads a little ahead.
pub struct Packed {
    /// It lacks its path.
    file: PutFile,
    /// How many bytes the files of a directory have.
    pub bytes_within: Option<u64>,
    pieces: mpsc::Receiver<Result<Bytes>>,
}

impl Packed {
    /// It follows `source` if that is a symlink, and none below it. It blocks while it lists a directory,
    /// which is done first so that a special file leaves nothing half put.
    pub fn of(source: &Path) -> Result<Self> {
        let (source, top) = (source.to_owned(), source.metadata().map_err(unusable(source))?);
        let mode = top.is_file().then(|| top.mode() & PERMISSION_BITS);
        let listed = top.is_dir().then(|| list(&source, top)).transpose()?;
        let kind = if listed.is_some() { PutKind::Archive } else { PutKind::File };
        let sizes = listed.as_ref().map(|all| all.iter().filter(|it| it.1.is_file()));
        let bytes_within = sizes.map(|files| files.map(|it| it.1.len()).sum());
        let (send, pieces) = mpsc::channel(2);
        let reader = std::thread::Builder::new().spawn(move || {
            let mut output = BufWriter::with_capacity(READ_BYTES, Pieces(&send));
            let written = match listed {
                Some(listed) => pack(&source, listed, &mut output),
                None => File::open(&source)
                    .and_then(|mut file| io::copy(&mut file, &mut output).map(drop))
                    .map_err(unusable(&source)),
            };
            if let Err(error) = written.and_then(|()| output.flush().map_err(unusable(&source))) {
                let _ = send.blocking_send(Err(error));
            }
        });
        reader.map_err(|cause| Error::unavailable(format!("cannot start a thread: {cause}")))?;
        Ok(Self { file: PutFile { kind, mode, ..PutFile::default() }, bytes_within, pieces })
    }

    /// The arguments with which [`crate::Client::put`] writes it to `path`.
    pub fn at(mut self, path: FilePath) -> (PutFile, impl Stream<Item = Result<Bytes>>) {
        (
            PutFile { path, ..self.file },
            futures::stream::poll_fn(move |cx| self.pieces.poll_recv(cx)),
        )
    }
}

struct Pieces<'a>(&'a mpsc::Sender<Result<Bytes>>);

impl Write for Pieces<'_> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        let sent = self.0.blocking_send(Ok(Bytes::copy_from_slice(data)));
        sent.map(|()| data.len()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The order is fixed, so that a repeat of a key sends the same bytes.
fn list(source: &Path, top: Metadata) -> Result<Vec<(PathBuf, Metadata)>> {
    let (mut pending, mut found) = (vec![(PathBuf::from("."), top)], Vec::new());
    while let Some((name, status)) = pending.pop() {
        let path = source.join(name.strip_prefix(".").unwrap_or(&name));
        if status.is_dir() {
            let names =
                fs::read_dir(&path).and_then(|all| all.map(|it| Ok(it?.file_name())).collect());
            let mut names: Vec<_> = names.map_err(unusable(&path))?;
            names.sort();
            for child in names {
                let status = path.join(&child).symlink_metadata();
                pending.push((name.join(&child), status.map_err(unusable(&path.join(child)))?));
            }
        } else if !(status.is_file() || status.is_symlink()) {
            return Err(Error::invalid(format!("{} is a special file", path.display())));
        }
        found.push((name, status));
    }
    Ok(found)
}

fn pack(
    source: &Path,
    listed: Vec<(PathBuf, Metadata)>,
    archive: &mut BufWriter<impl Write>,
) -> Result<()> {
    for (name, status) in listed {
        let path = source.join(name.strip_prefix(".").unwrap_or(&name));
        let mut write = |kind, link: &[u8], size, data: &mut dyn Read| {
            let (path, mode) = (name.as_os_str().as_bytes(), status.mode() & PERMISSION_BITS);
            let mtime = Timestamp { seconds: 0, nanos: 0 };
            PlainMember { path, kind, mode, mtime, link, size }.write(data, archive)
        };
        let written = if status.is_dir() {
            write(TarKind::Directory, &[], 0, &mut io::empty())
        } else if status.is_symlink() {
            fs::read_link(&path).and_then(|to| {
                write(TarKind::Symlink, to.as_os_str().as_bytes(), 0, &mut io::empty())
            })
        } else {
            File::open(&path).and_then(|mut file| {
                write(TarKind::Regular, &[], file.metadata()?.len(), &mut file)
            })
        };
        written.map_err(unusable(&path))?;
    }
    archive.write_all(&PlainMember::END).map_err(unusable(source))
}

fn unusable(path: &Path) -> impl FnOnce(io::Error) -> Error {
    move |cause| Error::invalid(format!("cannot use {}: {cause}", path.display()))
}
