//! Refusing calls that are past a limit, before they cost anything.

use std::time::Duration;

use forklog_core::limits::{FORK_COUNT_MAX, HOST_TIMEOUT_MAX, HOST_TIMEOUT_MIN, MESSAGE_BYTES_MAX};
use forklog_core::{BaseId, ChunkRef, Error, Result};
use forklog_protocol::api::Labels;
use forklog_protocol::namespace;

/// Labels are copied into every child of a fork, and into every record of a sync.
const LABELS_MAX: usize = 16;
const LABEL_BYTES_MAX: usize = 1024;
/// Keeps the largest fork within what one commit can take.
const FORK_LABEL_BYTES_MAX: usize = 2 << 20;
/// The longest reference to an image fits, with its tag and its digest.
const NAME_BYTES_MAX: usize = 512;
const READ_CHUNKS_MAX: usize = 1 << 16;
/// A client could hardly renew a shorter one in time.
const TTL_MS_MIN: u64 = 1000;
const PAGE_MAX: u32 = 1000;

pub fn check_labels(labels: &Labels) -> Result<()> {
    if labels.len() > LABELS_MAX || label_bytes(labels) > LABEL_BYTES_MAX {
        return Err(Error::invalid(format!(
            "a session has at most {LABELS_MAX} labels, of {LABEL_BYTES_MAX} bytes in all"
        )));
    }
    let is_plain = |text: &str| !text.contains(char::is_control);
    let is_valid = |(name, value): &(&String, &String)| {
        !name.is_empty() && !name.contains('=') && is_plain(name) && is_plain(value)
    };
    match labels.iter().find(|label| !is_valid(label)) {
        Some((name, _)) => Err(Error::invalid(format!("label {name:?} is malformed"))
            .with_hint("a label has a name without `=`, and no control characters")),
        None => Ok(()),
    }
}

pub fn check_fork(count: u32, labels: &Labels) -> Result<()> {
    if !(1..=FORK_COUNT_MAX).contains(&count) {
        return Err(Error::invalid(format!(
            "a fork makes 1 to {FORK_COUNT_MAX} children, not {count}"
        )));
    }
    check_labels(labels)?;
    // Each label also has a row in the index.
    let each = label_bytes(labels) + 32 * labels.len();
    if count as usize * each > FORK_LABEL_BYTES_MAX {
        return Err(Error::invalid(format!("these labels are too large for {count} children"))
            .with_hint(format!("fork at most {} in each call", FORK_LABEL_BYTES_MAX / each)));
    }
    Ok(())
}

/// A `create` or a `commit` keeps its key where a pull does, and could so stop every pull of an image.
pub fn check_is_no_pulls_key(key: &str) -> Result<()> {
    let prefix = forklog_protocol::api::PULL_KEY_PREFIX;
    match key.starts_with(prefix) {
        true => Err(Error::denied(format!("keys that start with {prefix:?} are for pulls"))),
        false => Ok(()),
    }
}

pub fn check_base_name(name: &str) -> Result<()> {
    let is_plain = !name.contains(|c: char| c.is_control() || c.is_whitespace());
    if !(1..=NAME_BYTES_MAX).contains(&name.len()) || !is_plain {
        return Err(Error::invalid(format!(
            "a base's name has 1 to {NAME_BYTES_MAX} bytes, with no spaces or control characters"
        )));
    }
    if name.parse::<BaseId>().is_ok() || name.parse::<forklog_core::SessionId>().is_ok() {
        return Err(Error::invalid(format!("the name {name:?} would be mistaken for an id")));
    }
    // Its row would be stored under a spelling of another name, and would hide that name's row.
    let short = forklog_ledger::bases::shortest(name);
    if forklog_ledger::bases::shortest(short) != short {
        return Err(Error::invalid(format!("the name {name:?} would be mistaken for {short:?}")));
    }
    Ok(())
}

pub fn check_chunks(chunks: &[ChunkRef]) -> Result<()> {
    if stored_bytes(chunks) > MESSAGE_BYTES_MAX as u64 || chunks.len() > READ_CHUNKS_MAX {
        return Err(Error::invalid(format!(
            "one read takes at most {READ_CHUNKS_MAX} chunks, of {MESSAGE_BYTES_MAX} bytes in all"
        )));
    }
    if chunks.iter().any(|chunk| forklog_log::is_checkpoint(chunk.pack)) {
        return Err(Error::denied("only the packs of bases and sessions can be read"));
    }
    // A team's trees name only its own packs.
    let namespace = namespace()?;
    chunks.iter().try_for_each(|chunk| namespace.check(chunk.pack.upload.family))
}

pub fn check_ttl(ttl_ms: Option<u64>) -> Result<()> {
    match ttl_ms {
        Some(..TTL_MS_MIN) => Err(Error::invalid("a time to live is a second at least")),
        _ => Ok(()),
    }
}

pub fn check_host_timeout(timeout_ms: Option<u64>) -> Result<()> {
    let (least, most) = (HOST_TIMEOUT_MIN, HOST_TIMEOUT_MAX);
    match timeout_ms.map(Duration::from_millis) {
        Some(timeout) if !(least..=most).contains(&timeout) => {
            Err(Error::invalid(format!("a host timeout is from {least:?} to {most:?}")))
        }
        _ => Ok(()),
    }
}

pub fn stored_bytes(chunks: &[ChunkRef]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.stored_len)).sum()
}

pub fn page_size(limit: Option<u32>) -> Result<usize> {
    match limit.unwrap_or(PAGE_MAX) {
        limit @ 1..=PAGE_MAX => Ok(limit as usize),
        limit => Err(Error::invalid(format!("a page has 1 to {PAGE_MAX} entries, not {limit}"))),
    }
}

fn label_bytes(labels: &Labels) -> usize {
    labels.iter().map(|(name, value)| name.len() + value.len()).sum()
}
