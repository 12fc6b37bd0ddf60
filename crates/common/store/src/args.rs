//! Which store to use, as a command line says it.

use std::path::PathBuf;
use std::sync::Arc;

use forklog_core::{Error, Result, Store, is_loopback};
use url::Url;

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
    /// Send requests to BUCKET.HOST, for a store that takes no bucket in the path
    #[arg(long, env = "FORKLOG_STORE_VIRTUAL_HOSTED")]
    pub store_virtual_hosted: bool,
    /// Reach an https store through this proxy. $HTTPS_PROXY and its like are ignored
    #[arg(long, env = "FORKLOG_STORE_PROXY", hide_env_values = true, value_name = "URL")]
    pub store_proxy: Option<String>,
}

impl StoreArgs {
    pub fn new(url: impl Into<String>, credentials: Option<PathBuf>) -> Self {
        Self {
            store: url.into(),
            store_credentials: credentials,
            store_cloud_identity: false,
            store_region: std::env::var("AWS_REGION").ok(),
            store_ca: None,
            store_virtual_hosted: false,
            store_proxy: None,
        }
    }

    /// Checks the arguments, and sends nothing yet.
    pub fn open(&self) -> Result<Arc<dyn Store>> {
        Ok(Arc::new(S3Store::new(self.location()?, self)?))
    }

    pub fn location(&self) -> Result<Location> {
        Location::parse(&self.store, |name| std::env::var(name).ok().filter(|it| !it.is_empty()))
    }

    /// The host and the port that its connections go to.
    pub fn first_hop(&self) -> Result<String> {
        let mut url = self.location()?.bucket_url(self.region()?, false)?;
        // Plain text stays on loopback, and passes no proxy.
        if url.scheme() == "https" {
            url = match &self.store_proxy {
                Some(proxy) if proxy.contains("://") => Url::parse(proxy).unwrap_or(url),
                Some(proxy) => Url::parse(&format!("http://{proxy}")).unwrap_or(url),
                None => self.location()?.bucket_url(self.region()?, self.store_virtual_hosted)?,
            };
        }
        let (host, port) = (url.host_str(), url.port_or_known_default());
        Ok(format!("{}:{}", host.unwrap_or_default(), port.unwrap_or_default()))
    }

    pub(crate) fn region(&self) -> Result<&str> {
        let region = self.store_region.as_deref().filter(|it| !it.is_empty());
        let region = region.unwrap_or("us-east-1");
        // On AWS the region is part of the host's name.
        match region.chars().all(|c| c.is_ascii_alphanumeric() || "-_".contains(c)) {
            true => Ok(region),
            false => Err(Error::invalid(format!("{region:?} is not the name of a region"))
                .with_hint("check --store-region and AWS_REGION")),
        }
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
    fn parse(text: &str, variable: impl Fn(&str) -> Option<String>) -> Result<Self> {
        let url = parse_url(text)?;
        let mut parts = url.path().split('/').filter(|part| !part.is_empty());
        let (endpoint, bucket) = match url.scheme() {
            "s3" => (endpoint_of_s3_urls(variable)?, url.host_str()),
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

    /// The zone of an S3 Express bucket, which AWS requires in its name.
    pub(crate) fn express_zone(&self) -> Option<&str> {
        let name = self.bucket.strip_suffix("--x-s3").filter(|_| self.endpoint.is_none())?;
        Some(name.rsplit_once("--")?.1)
    }

    /// Where requests go: the bucket's URL, to which an object's name is added.
    pub(crate) fn bucket_url(&self, region: &str, is_virtual_hosted: bool) -> Result<Url> {
        let domain = domain_of(region);
        if let Some(zone) = self.express_zone() {
            return parse_url(&format!(
                "https://{}.s3express-{zone}.{region}.{domain}",
                self.bucket
            ));
        }
        let aws = format!("https://s3.{region}.{domain}");
        let mut url = parse_url(self.endpoint.as_ref().unwrap_or(&aws))?;
        if !is_virtual_hosted {
            url.set_path(&self.bucket);
            return Ok(url);
        }
        let host = url.domain().map(|domain| format!("{}.{domain}", self.bucket));
        host.and_then(|host| url.set_host(Some(&host)).ok()).ok_or_else(|| {
            Error::invalid("--store-virtual-hosted needs a host's name in the store's URL")
        })?;
        Ok(url)
    }
}

/// Each of AWS's partitions has a domain of its own.
pub(crate) fn domain_of(region: &str) -> &'static str {
    const PARTITIONS: [(&str, &str); 6] = [
        ("cn-", "amazonaws.com.cn"),
        ("eusc-", "amazonaws.eu"),
        ("eu-isoe-", "cloud.adc-e.uk"),
        ("us-iso-", "c2s.ic.gov"),
        ("us-isob-", "sc2s.sgov.gov"),
        ("us-isof-", "csp.hci.ic.gov"),
    ];
    let found = PARTITIONS.iter().find(|(prefix, _)| region.starts_with(prefix));
    found.map_or("amazonaws.com", |(_, domain)| domain)
}

/// An `s3://` URL names no host. AWS's own tools prefer `AWS_ENDPOINT_URL_S3`, so neither following
/// that variable nor ignoring it is sure to be what the user meant.
fn endpoint_of_s3_urls(variable: impl Fn(&str) -> Option<String>) -> Result<Option<Url>> {
    let endpoint = variable("AWS_ENDPOINT_URL");
    for name in ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT"] {
        if variable(name).is_some_and(|other| Some(other) != endpoint) {
            return Err(Error::invalid(format!("{name} is set, so an s3:// URL is ambiguous"))
                .with_hint("unset it, or write the store as https://HOST:PORT/BUCKET/PREFIX"));
        }
    }
    endpoint.as_deref().map(parse_url).transpose()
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
            let variable = |name: &str| default.filter(|_| name == "AWS_ENDPOINT_URL");
            assert_eq!(Location::parse(url, |name| variable(name).map(Into::into)), Ok(expected));
        }
    }

    #[test]
    fn another_endpoint_variable_is_refused_or_has_no_say() {
        for name in ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT"] {
            let variable = |asked: &str| (asked == name).then(|| "https://other.example".into());
            assert!(Location::parse("s3://lab", variable).unwrap_err().message.contains(name));
            let named = Location::parse("https://store.example/lab", variable).unwrap();
            assert_eq!(named.endpoint.unwrap(), "https://store.example");
        }
        let store_region = Some("other.example/".into());
        assert!(StoreArgs { store_region, ..StoreArgs::new("s3://lab", None) }.region().is_err());
    }

    #[test]
    fn the_bucket_goes_in_the_path_or_in_the_host() {
        let url = |text, is_virtual_hosted| {
            let location = Location::parse(text, |_| None)?;
            location.bucket_url("eu-west-1", is_virtual_hosted).map(String::from)
        };
        assert_eq!(url("s3://lab/a", false).unwrap(), "https://s3.eu-west-1.amazonaws.com/lab");
        assert_eq!(url("s3://lab/a", true).unwrap(), "https://lab.s3.eu-west-1.amazonaws.com/");
        assert_eq!(url("https://s.example:9/lab/a", true).unwrap(), "https://lab.s.example:9/");
        assert!(url("https://127.0.0.1/lab", true).is_err());
        let zonal = "https://lab--euw1-az1--x-s3.s3express-euw1-az1.eu-west-1.amazonaws.com/";
        assert_eq!(url("s3://lab--euw1-az1--x-s3/a", false).unwrap(), zonal);
    }

    #[test]
    fn a_region_leads_to_its_own_partition() {
        for (region, domain) in [
            ("us-gov-west-1", "amazonaws.com"),
            ("cn-north-1", "amazonaws.com.cn"),
            ("eusc-de-east-1", "amazonaws.eu"),
        ] {
            let url = Location::parse("s3://lab", |_| None).unwrap().bucket_url(region, false);
            assert_eq!(url.unwrap().as_str(), format!("https://s3.{region}.{domain}/lab"));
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
            let message = Location::parse(url, |_| None).unwrap_err().message;
            assert!(message.contains(problem) && !message.contains("hunter2"), "{message}");
        }
    }
}
