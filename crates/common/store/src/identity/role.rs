//! The temporary keys of a cloud's role.
//!
//! The S3 library knows how to ask each kind of service for keys. But it renews them in the path of a
//! request, and fails the request if the renewal fails, although the old keys have minutes left. So
//! this module uses it only to ask. Keys serve until they expire, and are renewed in the background.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use async_trait::async_trait;
use chrono::DateTime;
use forklog_core::{Error, ErrorKind, Result};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Setting, AwsCredential};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider, RetryConfig};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::args::domain_of;
use crate::http::{Http, Refusal, causes, element};

/// EC2 offers new keys at least this long before the old ones expire.
const RENEW_BEFORE: Duration = Duration::from_secs(300);
/// A request that is signed later might not reach the store in time.
const USABLE_BEFORE: Duration = Duration::from_secs(10);
/// The pause between renewals while the keys still work, and once they do not.
const PAUSE_WITH_KEYS: Duration = Duration::from_secs(5);
const PAUSE_WITHOUT_KEYS: Duration = Duration::from_millis(500);
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(15);
/// It is shorter than a request's own limit, whose error would blame the store.
const WAIT_MAX: Duration = Duration::from_secs(4);

const ROLE_ARN: &str = "AWS_ROLE_ARN";
const IDENTITY_FILE: &str = "AWS_WEB_IDENTITY_TOKEN_FILE";
const AGENT_URI: &str = "AWS_CONTAINER_CREDENTIALS_FULL_URI";
const AGENT_TOKEN_FILE: &str = "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE";

/// The library could read the environment by itself, but it would also take an endpoint, a proxy
/// and a way of writing conditionally from there.
const VARIABLES: [(&str, Setting); 8] = [
    (ROLE_ARN, Setting::RoleArn),
    ("AWS_ROLE_SESSION_NAME", Setting::RoleSessionName),
    (IDENTITY_FILE, Setting::WebIdentityTokenFile),
    ("AWS_ENDPOINT_URL_STS", Setting::StsEndpoint),
    ("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", Setting::ContainerCredentialsRelativeUri),
    (AGENT_URI, Setting::ContainerCredentialsFullUri),
    (AGENT_TOKEN_FILE, Setting::ContainerAuthorizationTokenFile),
    ("AWS_METADATA_ENDPOINT", Setting::MetadataEndpoint),
];

/// The first variable of each pair names a role, which the library passes over unless it has the
/// second too. It would then take the machine's role, which may have far more rights.
const NEEDS: [(&str, &str); 5] = [
    (ROLE_ARN, IDENTITY_FILE),
    (IDENTITY_FILE, ROLE_ARN),
    (AGENT_URI, AGENT_TOKEN_FILE),
    (AGENT_TOKEN_FILE, AGENT_URI),
    ("AWS_CONTAINER_AUTHORIZATION_TOKEN", AGENT_TOKEN_FILE),
];

#[derive(Clone)]
pub struct Role {
    settings: AmazonS3Builder,
    http: Http,
    keys: Arc<Mutex<Option<RoleKeys>>>,
    /// The task that renews the keys holds this lock, so a request can wait for it.
    last_renewal: Arc<tokio::sync::Mutex<Option<Renewal>>>,
}

#[derive(Clone)]
struct RoleKeys {
    credential: Arc<AwsCredential>,
    /// This is by the wall clock, which goes on while a machine is suspended.
    expires: SystemTime,
}

struct Renewal {
    ended: Instant,
    outcome: Result<RoleKeys>,
}

/// Why a request was never sent. It has no source, so that the status which the role's service gave
/// cannot be taken for the store's.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message)]
pub struct NoKeys(pub Error);

impl Role {
    /// Checks the variables, and sends nothing yet.
    pub fn new(
        region: &str,
        http: Http,
        variable: impl Fn(&str) -> Option<String>,
    ) -> Result<Self> {
        let is_set = |name: &str| variable(name).is_some();
        let half = NEEDS.into_iter().find(|(given, needed)| is_set(given) && !is_set(needed));
        if let Some((given, needed)) = half {
            return Err(Error::invalid(format!("{given} names a role, but {needed} is not set"))
                .with_hint(format!("set {needed}, or unset {given} to use the machine's role")));
        }
        let settings = AmazonS3Builder::new()
            .with_region(region)
            // The library would ask at `amazonaws.com` in every partition.
            .with_config(
                Setting::StsEndpoint,
                format!("https://sts.{region}.{}", domain_of(region)),
            )
            // The library makes no client without a bucket, but this one only asks for keys.
            .with_bucket_name("unused")
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        let given = VARIABLES.into_iter().filter_map(|(name, key)| Some((key, variable(name)?)));
        let settings = given.fold(settings, |settings, (key, it)| settings.with_config(key, it));
        Ok(Self { settings, http, keys: Arc::default(), last_renewal: Arc::default() })
    }

    async fn current_keys(&self) -> Result<RoleKeys> {
        let usable = self.keys.lock().clone().filter(|keys| keys.outlast(USABLE_BEFORE));
        if let Some(keys) = usable {
            if !keys.outlast(RENEW_BEFORE) {
                self.begin_renewal(PAUSE_WITH_KEYS);
            }
            return Ok(keys);
        }
        self.begin_renewal(PAUSE_WITHOUT_KEYS);
        let last = timeout(WAIT_MAX, self.last_renewal.lock()).await.ok();
        let outcome = last.and_then(|last| Some(last.as_ref()?.outcome.clone()));
        outcome.unwrap_or_else(|| Err(failure("no answer")))
    }

    /// Does nothing while a renewal runs, or for `pause` after it.
    fn begin_renewal(&self, pause: Duration) {
        let Ok(mut last) = self.last_renewal.clone().try_lock_owned() else { return };
        if last.as_ref().is_some_and(|last| last.ended.elapsed() < pause) {
            return;
        }
        let this = self.clone();
        tokio::spawn(async move {
            let outcome = timeout(RENEWAL_TIMEOUT, this.ask()).await;
            let outcome = outcome.unwrap_or_else(|_| Err(failure("no answer")));
            match &outcome {
                Ok(keys) => *this.keys.lock() = Some(keys.clone()),
                // Once the keys have expired, each request reports the failure.
                Err(cause) if pause == PAUSE_WITH_KEYS => {
                    tracing::warn!(%cause, "keeping the role's old keys until they expire");
                }
                Err(_) => {}
            }
            *last = Some(Renewal { ended: Instant::now(), outcome });
        });
    }

    /// A new client has no keys in its cache, so it always asks the service.
    async fn ask(&self) -> Result<RoleKeys> {
        let reader = ExpiryReader { http: self.http.clone(), expires: Arc::default() };
        let client = self.settings.clone().with_http_connector(reader.clone()).build();
        let answer = client.map_err(failure)?.credentials().get_credential().await;
        let credential = answer.map_err(|error| {
            let failed = failure(causes(&error).last().expect("the error itself is the first"));
            match Refusal::behind(&error).map(|refusal| refusal.status) {
                Some(401 | 403) => Error { kind: ErrorKind::Denied, ..failed },
                _ => failed,
            }
        })?;
        let expires = *reader.expires.get().ok_or_else(|| failure("the keys have no expiry"))?;
        Ok(RoleKeys { credential, expires })
    }
}

impl RoleKeys {
    fn outlast(&self, time: Duration) -> bool {
        self.expires > SystemTime::now() + time
    }
}

fn failure(cause: impl fmt::Display) -> Error {
    Error::unavailable(format!("the cloud gives no keys for this node's role: {cause}"))
        .with_hint("check the role, and the service that gives out its keys")
}

#[async_trait]
impl CredentialProvider for Role {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let wrap = |it| object_store::Error::Generic { store: "S3", source: Box::new(NoKeys(it)) };
        Ok(self.current_keys().await.map_err(wrap)?.credential)
    }
}

impl fmt::Debug for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Role").finish_non_exhaustive()
    }
}

/// Reads when the keys expire from the service's reply, since the library keeps that to itself.
#[derive(Clone, Debug)]
struct ExpiryReader {
    http: Http,
    expires: Arc<OnceLock<SystemTime>>,
}

impl HttpConnector for ExpiryReader {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for ExpiryReader {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (head, body) = self.http.call(request).await?.into_parts();
        let body = body.bytes().await?;
        // STS answers in XML, and the other services in JSON.
        let text = String::from_utf8_lossy(&body);
        let json = serde_json::from_str::<serde_json::Value>(&text).unwrap_or_default();
        let expiry = json["Expiration"].as_str().unwrap_or_else(|| element(&text, "Expiration"));
        if let Ok(expiry) = expiry.trim().parse::<DateTime<chrono::Utc>>() {
            let _ = self.expires.set(expiry.into());
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StoreArgs;

    /// It only reads the settings, so that no request can leave this machine.
    #[test]
    fn sts_is_asked_in_the_regions_partition_unless_a_variable_names_it() {
        let http = Http::for_roles(&StoreArgs::new("http://localhost/lab", None)).unwrap();
        for (region, given, expected) in [
            ("eu-west-1", None, "https://sts.eu-west-1.amazonaws.com"),
            ("cn-north-1", None, "https://sts.cn-north-1.amazonaws.com.cn"),
            ("cn-north-1", Some("https://localhost"), "https://localhost"),
        ] {
            let variable = |name: &str| Some(given.filter(|_| name.ends_with("_STS"))?.to_owned());
            let role = Role::new(region, http.clone(), variable).unwrap();
            assert_eq!(role.settings.get_config_value(&Setting::StsEndpoint).unwrap(), expected);
        }
    }
}
