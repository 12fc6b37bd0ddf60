//! Files that people write: tokens, keys, certificates and settings.

use std::path::Path;
use std::{fs, io};

pub fn read_text(path: &Path) -> io::Result<String> {
    let not_text = || io::Error::new(io::ErrorKind::InvalidData, "it is not saved as UTF-8");
    String::from_utf8(fs::read(path)?).map(|text| without_marks(&text)).map_err(|_| not_text())
}

/// Some editors start a file with a byte order mark, and `cat` leaves those in the middle of a
/// bundle of certificates.
pub fn without_marks(text: &str) -> String {
    text.replace('\u{feff}', "")
}
