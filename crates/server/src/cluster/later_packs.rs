//! Refuses a log that is older than its packs, as in a copy of a bucket that was in use.
//!
//! No pack is written before its upload's number is durable, so a number above the shard's counter
//! proves that commits are missing. Such a shard would serve old files, give the same names to new
//! packs, and collect the packs that it has no row for.

use std::time::Duration;

use forklog_core::retry::retry_slow;
use forklog_core::{Error, Listed, PackId, Result, ShardId, thin_key};
use forklog_ledger::uploads;
use forklog_log::{StoredLog, gone_back, is_checkpoint};

use crate::Node;

const STORE_TIMEOUT: Duration = Duration::from_secs(30);

/// Lists every pack of the shard. It writes nothing, and is right even while the shard has a leader.
pub async fn require_no_later_packs(node: &Node, shard: ShardId) -> Result<()> {
    let (prefix, mut token, mut last_upload) = (format!("packs/{:x}/", shard.0), None, 0);
    loop {
        let list = || node.store.list_page(&prefix, token.clone());
        let (page, next) = retry_slow(STORE_TIMEOUT, list).await?;
        let latest = page.iter().filter_map(pack_of).max_by_key(|pack| pack.upload.number);
        if let Some(latest) = latest.filter(|pack| pack.upload.number > last_upload) {
            // The log is read after the listing, so it has every upload that was listed.
            let log = StoredLog::read(node.store.clone(), node.chunks.clone(), shard).await?;
            last_upload = uploads::last_number(&log).await?;
            if latest.upload.number > last_upload {
                let key = latest.key();
                // A listing has no checksum.
                let exists = || node.store.has_any(&key);
                if !retry_slow(STORE_TIMEOUT, exists).await? {
                    return Err(Error::unavailable(format!("{key} was listed, and is not there")));
                }
                let remedy = format!(
                    "move away each {prefix}FAMILY/p-SHARD-FAMILY-UPLOAD-INDEX whose FAMILY is not 0 \
                     and whose UPLOAD is above {last_upload:x}, in hexadecimal"
                );
                return Err(gone_back(shard, format_args!("{key} is newer"), &remedy));
            }
        }
        match next {
            Some(_) => token = next,
            None => return Ok(()),
        }
    }
}

fn pack_of(Listed { key, .. }: &Listed) -> Option<PackId> {
    let pack: PackId = key.rsplit('/').next()?.split('.').next()?.parse().ok()?;
    (!is_checkpoint(pack) && [pack.key(), thin_key(pack)].contains(key)).then_some(pack)
}
