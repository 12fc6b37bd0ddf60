//! Which store to use, as a command line says it.

use std::path::PathBuf;
use std::sync::Arc;

use forklog_core::{Error, Result, Store, is_loopback};
use url::Url;

use crate::Keys;
use crate::s3::S3Store;

#[derive(Clone, Debug, clap::Args)]
pub struct StoreArgs {
    /// The bucket: s3://BUCKET[/PREFIX] on AWS, or https://HOST[:PORT]/BUCKET[/PREFIX] elsewhere
    #[arg(long, env = "FORKLOG_STORE", value_name = "URL")]
    pub store: String,
    /// An AWS credentials file [default: $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY]
    #[arg(long, env = "FORKLOG_STORE_CREDENTIALS", value_name = "FILE")]
    pub store_credentials: Option<PathBuf>,
    /// With no keys given, get them from the cloud's metadata service
    #[arg(long)]
    pub store_cloud_identity: bool,
    /// The bucket's region [default: us-east-1]
    #[arg(long, env = "AWS_REGION", value_name = "REGION")]
    pub store_region: Option<String>,
    /// Trust the authority in this PEM file for the store, instead of the system's
    #[arg(long, env = "FORKLOG_STORE_CA", value_name = "FILE")]
    pub store_ca: Option<PathBuf>,
}

impl StoreArgs {
    pub fn new(url: impl Into<String>, credentials: Option<PathBuf>) -> Self {
        Self {
            store: url.into(),
            store_credentials: credentials,
            store_cloud_identity: false,
            store_region: std::env::var("AWS_REGION").ok(),
            store_ca: None,
        }
    }

    /// Checks the arguments, and sends nothing yet.
    pub fn open(&self) -> Result<Arc<dyn Store>> {
        Ok(Arc::new(S3Store::new(self.location()?, self)?))
    }

    pub fn location(&self) -> Result<Location> {
        Location::parse(&self.store, std::env::var("AWS_ENDPOINT_URL").ok().as_deref())
    }

    /// `None` only if the user asked for the cloud's metadata service.
    pub(crate) fn keys(&self) -> Result<Option<Keys>> {
        match &self.store_credentials {
            Some(path) => Keys::read(path).map(Some),
            None => self.require(Keys::from_environment()),
        }
    }

    fn require(&self, keys: Option<Keys>) -> Result<Option<Keys>> {
        if keys.is_some() || self.store_cloud_identity {
            return Ok(keys);
        }
        Err(Error::invalid("no credentials for the store").with_hint(
            "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --store-credentials FILE; \
             on a cloud machine with a role, pass --store-cloud-identity",
        ))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    /// Scheme, host and port; `None` is AWS.
    pub endpoint: Option<String>,
    pub bucket: String,
    /// Empty, or ends in `/`.
    pub prefix: String,
}

impl Location {
    fn parse(text: &str, default_endpoint: Option<&str>) -> Result<Self> {
        let url = parse_url(text)?;
        let mut parts = url.path().split('/').filter(|part| !part.is_empty());
        let (endpoint, bucket) = match url.scheme() {
            "s3" => (default_endpoint.map(parse_url).transpose()?, url.host_str()),
            _ => (Some(url.clone()), parts.next()),
        };
        let bucket = bucket.ok_or_else(|| bad_url("names no bucket"))?.to_owned();
        let prefix: String = parts.flat_map(|part| [part, "/"]).collect();
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_./".contains(c);
        if !bucket.chars().chain(prefix.chars()).all(is_plain) {
            return Err(bad_url("may have only letters, digits, -, _ and . in bucket and prefix"));
        }
        Ok(Self { endpoint: endpoint.as_ref().map(secure_origin).transpose()?, bucket, prefix })
    }

    pub(crate) fn is_loopback_http(&self) -> bool {
        self.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http:"))
    }
}

fn parse_url(text: &str) -> Result<Url> {
    let url = Url::parse(text).map_err(|error| bad_url(&format!("is malformed: {error}")))?;
    if !url.username().is_empty() || url.password().is_some() || url.query().is_some() {
        return Err(bad_url("must not hold keys or a query"));
    }
    Ok(url)
}

fn secure_origin(url: &Url) -> Result<String> {
    match url.scheme() {
        "http" if !url.host_str().is_some_and(is_loopback) => {
            Err(bad_url("needs https beyond loopback"))
        }
        "http" | "https" => Ok(url.origin().ascii_serialization()),
        _ => Err(bad_url("has an unknown scheme")),
    }
}

/// Never repeats the URL, in case someone did put a secret in it.
fn bad_url(problem: &str) -> Error {
    Error::invalid(format!("the store's URL {problem}"))
        .with_hint("write s3://BUCKET/PREFIX or https://HOST:PORT/BUCKET/PREFIX")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_names_endpoint_bucket_and_prefix() {
        let local = Some("http://127.0.0.1:9000");
        for (url, default, endpoint, prefix) in [
            ("s3://lab", None, None, ""),
            ("s3://lab/a/b/", local, local, "a/b/"),
            ("http://127.0.0.1:9000/lab/a", None, local, "a/"),
            ("https://store.example/lab", local, Some("https://store.example"), ""),
        ] {
            let (endpoint, prefix) = (endpoint.map(str::to_owned), prefix.to_owned());
            let expected = Location { endpoint, bucket: "lab".into(), prefix };
            assert_eq!(Location::parse(url, default), Ok(expected));
        }
    }

    #[test]
    fn unsafe_and_malformed_urls_are_refused() {
        for (url, problem) in [
            ("http://store.example/lab", "needs https"),
            ("https://id:hunter2@store.example/lab", "must not hold keys"),
            ("https://store.example", "names no bucket"),
            ("ftp://store.example/lab", "unknown scheme"),
            ("s3://lab/a b", "only letters"),
            ("lab", "malformed"),
        ] {
            let message = Location::parse(url, None).unwrap_err().message;
            assert!(message.contains(problem) && !message.contains("hunter2"), "{message}");
        }
    }

    #[test]
    fn no_keys_is_an_error() {
        let error = StoreArgs::new("s3://lab", None).require(None).err().unwrap();
        assert_eq!(error.message, "no credentials for the store");
    }
}
