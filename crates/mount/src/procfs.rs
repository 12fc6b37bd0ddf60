//! Reads what `/proc` says of the machine and of a mount's callers.

use std::fs::File;
use std::os::unix::fs::FileExt;

/// One field of a file under `/proc` that is a line of numbers, counted from its last `)` if any.
pub fn proc_number(file: &File, field: usize) -> Option<usize> {
    let mut line = [0; 1024];
    let len = file.read_at(&mut line, 0).ok()?;
    let numbers = line[..len].rsplit(|&byte| byte == b')').next()?;
    str::from_utf8(numbers).ok()?.trim_start().split([' ', '/']).nth(field)?.parse().ok()
}
