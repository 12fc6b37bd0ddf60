//! Refuses a log that is older than its packs, as in a copy of a bucket that was in use.
//!
//! No pack is written before its upload's number is durable, so a number above the shard's counter
//! proves that commits are missing. Such a shard would serve old files, give the same names to new
//! packs, and collect the packs that it has no row for. A checkpoint's number is its leader's term.

use std::time::Duration;

use forklog_core::retry::retry_slow;
use forklog_core::{Error, Listed, PackId, Result, ShardId, thin_key};
use forklog_ledger::uploads;
use forklog_log::{StoredLog, gone_back, is_checkpoint};

use crate::Node;

const STORE_TIMEOUT: Duration = Duration::from_secs(30);
/// A page's token may fail every time. After this long, the page before is asked for another.
const TOKEN_TIMEOUT: Duration = Duration::from_secs(1);
const STEPS_BACK_MAX: usize = 30;

/// The last numbers that the log has given out.
#[derive(Default)]
struct Given {
    upload: u64,
    term: u64,
}

impl Given {
    fn lacks(&self, pack: &PackId) -> bool {
        pack.upload.number > if is_checkpoint(*pack) { self.term } else { self.upload }
    }
}

/// Lists every pack of the shard. It writes nothing, and is right even while the shard has a leader.
pub async fn require_no_later_packs(node: &Node, shard: ShardId) -> Result<()> {
    let (prefix, mut given) = (format!("packs/{:x}/", shard.0), Given::default());
    // The token of each page after the first, up to the one that is to be read.
    let (mut tokens, mut steps_back) = (Vec::<String>::new(), 0);
    loop {
        let may_step_back = !tokens.is_empty() && steps_back < STEPS_BACK_MAX + tokens.len();
        let patience = if may_step_back { TOKEN_TIMEOUT } else { STORE_TIMEOUT };
        let list = || node.store.list_page(&prefix, tokens.last().cloned());
        let (page, next) = match retry_slow(patience, list).await {
            Err(error) if error.is_retryable() && may_step_back => {
                tokens.pop();
                steps_back += 1;
                continue;
            }
            listed => listed?,
        };
        let packs = Vec::from_iter(page.iter().filter_map(pack_of));
        if packs.iter().any(|pack| given.lacks(pack)) {
            // The log is read after the listing, so it has every upload that was listed.
            let log = StoredLog::read(&node.backend(), shard, uploads::COUNTER).await?;
            given = Given { upload: log.count().await?, term: log.term().into() };
        }
        if let Some(later) = packs.iter().find(|pack| given.lacks(pack)) {
            // A listing has no checksum.
            let key = later.key();
            if !retry_slow(STORE_TIMEOUT, || node.store.has_any(&key)).await? {
                return Err(Error::unavailable(format!("{key} was listed, and is not there")));
            }
            let Given { upload, term } = given;
            let remedy = format!(
                "move away each {prefix}FAMILY/p-SHARD-FAMILY-UPLOAD-INDEX whose FAMILY is not 0 \
                 and whose UPLOAD is above {upload:x}, or whose FAMILY is 0 and whose UPLOAD is \
                 above {term:x}, in hexadecimal"
            );
            return Err(gone_back(shard, format_args!("{key} is newer"), &remedy));
        }
        match next {
            Some(token) => tokens.push(token),
            None => return Ok(()),
        }
    }
}

fn pack_of(Listed { key, .. }: &Listed) -> Option<PackId> {
    let pack: PackId = key.rsplit('/').next()?.split('.').next()?.parse().ok()?;
    [pack.key(), thin_key(pack)].contains(key).then_some(pack)
}
