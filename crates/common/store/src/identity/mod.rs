//! Who signs the requests: the keys in a file, those in the environment, or a cloud's role.

mod role;
#[cfg(test)]
mod tests;

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use async_trait::async_trait;
use forklog_core::{Error, Result};
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;

pub use self::role::NoKeys;
use self::role::Role;
use crate::http::Http;
use crate::{Keys, StoreArgs};

const REREAD_INTERVAL: Duration = Duration::from_secs(1);

/// Checks the settings, and sends nothing yet.
pub fn credentials(
    args: &StoreArgs,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<AwsCredentialProvider> {
    let variable = |name: &str| variable(name).filter(|value| !value.is_empty());
    let keys = match &args.store_credentials {
        Some(file) => Some(Keys::read(file)?),
        None => Keys::from_settings(variable),
    };
    if let Some(keys) = keys {
        let current = Mutex::new((keys, Instant::now()));
        let source = KeySource { file: args.store_credentials.clone(), current };
        return Ok(Arc::new(source));
    }
    // With no keys the library asks a metadata service, which it may do only if told to.
    if !args.store_cloud_identity {
        return Err(Error::invalid("no credentials for the store").with_hint(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --store-credentials FILE; \
             on a cloud machine with a role, pass --store-cloud-identity",
        ));
    }
    if ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"].into_iter().any(|it| variable(it).is_some()) {
        let message = "AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is set, but they make no keys";
        return Err(Error::invalid(message).with_hint("set both, or unset both to use a role"));
    }
    Ok(Arc::new(Role::new(args.region()?, Http::for_roles(args)?, variable)?))
}

/// Keys that follow their file, since temporary ones are replaced there before they expire.
struct KeySource {
    file: Option<PathBuf>,
    /// The keys, and when the file was last read.
    current: Mutex<(Keys, Instant)>,
}

#[async_trait]
impl CredentialProvider for KeySource {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let (keys, read_at) = &mut *self.current.lock();
        if let Some(file) = self.file.as_ref().filter(|_| read_at.elapsed() >= REREAD_INTERVAL) {
            *read_at = Instant::now();
            match Keys::read(file) {
                Ok(fresh) if fresh == *keys => {}
                Ok(fresh) => {
                    tracing::info!("reloaded the store's keys");
                    *keys = fresh;
                }
                Err(error) => tracing::warn!(%error, "keeping the store's old keys"),
            }
        }
        let Keys { id, secret, session_token } = keys.clone();
        Ok(Arc::new(AwsCredential { key_id: id, secret_key: secret, token: session_token }))
    }
}

impl fmt::Debug for KeySource {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("KeySource").field("file", &self.file).finish_non_exhaustive()
    }
}
