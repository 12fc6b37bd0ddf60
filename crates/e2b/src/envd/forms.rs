//! Reads the files of a `multipart/form-data` body as they arrive, and holds little more than one piece.

use std::io;

use bytes::{Buf, Bytes, BytesMut};
use futures::{Stream, TryStreamExt};
use memchr::memmem;

const HEAD_BYTES_MAX: usize = 32 << 10;

pub struct Form<S> {
    body: S,
    buffer: BytesMut,
    /// What ends a part: a line break, two dashes and the boundary.
    delimiter: Vec<u8>,
}

impl<S: Stream<Item = io::Result<Bytes>> + Unpin> Form<S> {
    pub fn new(content_type: &str, body: S) -> io::Result<Self> {
        let boundary = parameter(content_type, "boundary")
            .ok_or_else(|| io::Error::other("it has no boundary"))?;
        // With this line break, the first boundary looks like every other.
        Ok(Self { body, buffer: "\r\n".into(), delimiter: format!("\r\n--{boundary}").into() })
    }

    /// Goes on to the next part, and gives the names of its field and of its file.
    pub async fn next_part(&mut self) -> io::Result<Option<(Option<String>, Option<String>)>> {
        while self.next_piece().await?.is_some() {}
        loop {
            let rest = &self.buffer[self.delimiter.len()..];
            if rest.starts_with(b"--") {
                return Ok(None);
            } else if let Some(len) = memmem::find(rest, b"\r\n\r\n") {
                let head = String::from_utf8_lossy(&rest[..len]).into_owned();
                self.buffer.advance(self.delimiter.len() + len + 4);
                let line = head
                    .lines()
                    .find(|it| it.to_ascii_lowercase().starts_with("content-disposition:"));
                let [field, file] = ["name", "filename"].map(|name| parameter(line?, name));
                return Ok(Some((field, file)));
            } else if rest.len() > HEAD_BYTES_MAX {
                return Err(io::Error::other("the head of a part is too long"));
            }
            self.fill().await?;
        }
    }

    /// `None` at the end of the part.
    pub async fn next_piece(&mut self) -> io::Result<Option<Bytes>> {
        loop {
            // The last few bytes may turn out to be the start of the delimiter.
            let certain = self.buffer.len().saturating_sub(self.delimiter.len());
            match memmem::find(&self.buffer, &self.delimiter) {
                Some(0) => return Ok(None),
                None if certain == 0 => self.fill().await?,
                found => return Ok(Some(self.buffer.split_to(found.unwrap_or(certain)).freeze())),
            }
        }
    }

    async fn fill(&mut self) -> io::Result<()> {
        self.buffer
            .extend_from_slice(&self.body.try_next().await?.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }
}

/// The value of `; name=value` or `; name="value"` in a header. As in Go, a backslash escapes only a quote or
/// another backslash, since browsers send paths with no escapes.
fn parameter(header: &str, wanted: &str) -> Option<String> {
    let mut rest = header;
    loop {
        let (name, after) = rest.split_once(';')?.1.split_once('=')?;
        let mut value = String::new();
        if let Some(quoted) = after.strip_prefix('"') {
            let mut characters = quoted.chars();
            while let character = characters.next()?
                && character != '"'
            {
                let is_escape = character == '\\' && characters.as_str().starts_with(['"', '\\']);
                value.push(if is_escape { characters.next()? } else { character });
            }
            rest = characters.as_str();
        } else {
            let (token, tail) = after.split_at(after.find(';').unwrap_or(after.len()));
            (value, rest) = (token.trim().into(), tail);
        }
        if name.trim().eq_ignore_ascii_case(wanted) {
            return Some(value);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &str = "--b\r\nContent-Disposition: form-data; name=\"file\"; filename=\"a;name=\\\"b\\\\c\\d\"\r\n\
        Content-Type: text/plain\r\n\r\none\r\n--\r\n\r\n--b\r\ncontent-disposition: form-data; filename=e; name=file\r\n\r\n\r\n--b--\r\n";

    async fn read(body: &str, piece_bytes: usize) -> io::Result<Vec<(String, String)>> {
        let pieces = body.as_bytes().chunks(piece_bytes).map(|it| Ok(Bytes::copy_from_slice(it)));
        let mut form = Form::new("multipart/form-data; boundary=b", futures::stream::iter(pieces))?;
        let mut files = Vec::new();
        while let Some((field, file)) = form.next_part().await? {
            assert_eq!(field.unwrap(), "file");
            let mut data = Vec::new();
            while let Some(piece) = form.next_piece().await? {
                data.extend(piece);
            }
            files.push((file.unwrap(), String::from_utf8(data).unwrap()));
        }
        Ok(files)
    }

    #[tokio::test]
    async fn a_form_reads_the_same_in_pieces_of_any_size_and_fails_if_it_is_cut() {
        let files =
            [("a;name=\"b\\c\\d".into(), "one\r\n--\r\n".into()), ("e".into(), String::new())];
        for len in 1..=BODY.len() {
            assert_eq!(read(BODY, len).await.unwrap(), files);
            assert_eq!(read(&BODY[..len], 7).await.is_ok(), len >= BODY.len() - 2, "{len}");
        }
    }
}
