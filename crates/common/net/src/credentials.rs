//! What a node or a client shows, and what it trusts.

use std::io::ErrorKind::NotFound;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use forklog_core::{Error, Result};
use forklog_protocol::api::ClusterStatus;
use forklog_protocol::version::is_between_servers;
use forklog_protocol::{Call, Caller};
use hyper::header::HeaderValue;
use parking_lot::{Mutex, RwLock};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::tokens::Verifier;

pub const TOKEN: &str = "token";
/// What a server shows to hosts, so that no host ever sees an admin token.
pub const HOST_TOKEN: &str = "host-token";
pub const TOKEN_KEYS: &str = "token-keys";
pub const CA: &str = "ca.pem";
pub const TLS: &str = "tls.pem";

const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// Servers ping each other several times in this.
const ACCEPTANCE_LASTS: Duration = Duration::from_secs(2);
/// It outlasts a stall, and ends well within a client's timeout once the denier has gone.
const DENIAL_LASTS: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Credentials(Arc<RwLock<Arc<Loaded>>>);

#[derive(Clone, Default, PartialEq)]
struct Texts {
    token: Option<String>,
    host_token: Option<String>,
    token_keys: Option<String>,
    ca: Option<String>,
    tls: Option<String>,
}

pub(crate) struct Loaded {
    texts: Texts,
    pub verifier: Verifier,
    token: Option<HeaderValue>,
    host_token: Option<HeaderValue>,
    /// It changes with the authorities that are trusted.
    pub trust: blake3::Hash,
    pub client_tls: Option<Arc<ClientConfig>>,
    pub server_tls: Option<Arc<ServerConfig>>,
    /// When another server last took the token, and when one last denied it.
    pub accepted: Mutex<Option<Instant>>,
    pub denied: Mutex<Option<Instant>>,
}

impl Credentials {
    /// A client's: its token, and for `https` the cluster's `ca.pem`.
    pub fn of_client(token: &str, ca_file: Option<&Path>) -> Result<Self> {
        let missing = |file: &Path| Error::invalid(format!("there is no {}", file.display()));
        let ca = ca_file.map(|file| read(file)?.ok_or_else(|| missing(file))).transpose()?;
        Self::new(Texts { token: Some(token.to_owned()), ca, ..Texts::default() })
    }

    /// A node's, from a directory that [`crate::Authority::issue`] wrote. Changes to the directory
    /// take effect within a second.
    pub fn of_node(dir: &Path) -> Result<Self> {
        let credentials = Self::new(Texts::read(dir)?)?;
        let dir = dir.to_owned();
        tokio::spawn(keep_fresh(Arc::downgrade(&credentials.0), move |_| Texts::read(&dir)));
        Ok(credentials)
    }

    /// Has a client take its token from `file` from now on, since a call may outlast a token. A
    /// pipe cannot be read again, and with no runtime there is nothing to read it with.
    pub fn follow_token(&self, file: &Path) {
        if let (true, Ok(runtime)) = (file.is_file(), tokio::runtime::Handle::try_current()) {
            let file = file.to_owned();
            let read = move |old: &Texts| Ok(Texts { token: read(&file)?, ..old.clone() });
            runtime.spawn(keep_fresh(Arc::downgrade(&self.0), read));
        }
    }

    /// The files that [`Self::of_node`] reads.
    pub fn files_in(dir: &Path) -> [PathBuf; 5] {
        Texts::default().filled().map(|(name, _)| dir.join(name))
    }

    pub(crate) fn is_of_node(&self) -> bool {
        self.current().texts.token_keys.is_some()
    }

    pub(crate) fn has_certificate(&self) -> bool {
        self.current().server_tls.is_some()
    }

    pub(crate) fn current(&self) -> Arc<Loaded> {
        self.0.read().clone()
    }

    fn new(texts: Texts) -> Result<Self> {
        Ok(Self(Arc::new(RwLock::new(Arc::new(Loaded::parse(texts)?)))))
    }
}

async fn keep_fresh(
    credentials: Weak<RwLock<Arc<Loaded>>>,
    read: impl Fn(&Texts) -> Result<Texts>,
) {
    while let Some(current) = credentials.upgrade() {
        let old = current.read().clone();
        let reloaded = read(&old.texts).and_then(|texts| {
            if texts != old.texts {
                texts.require_all_of(&old.texts)?;
                *current.write() = Arc::new(Loaded::parse(texts)?);
                tracing::info!("reloaded credentials");
            }
            Ok(())
        });
        if let Err(error) = reloaded {
            tracing::warn!(%error, "keeping the old credentials");
        }
        tokio::time::sleep(RELOAD_INTERVAL).await;
    }
}

impl Texts {
    fn read(dir: &Path) -> Result<Self> {
        let file = |name| read(&dir.join(name));
        let token_keys = file(TOKEN_KEYS)?.ok_or_else(|| {
            Error::invalid(format!("{} holds no credentials", dir.display()))
                .with_hint("make them with `forklog certs`")
        })?;
        Ok(Self {
            token: file(TOKEN)?,
            host_token: file(HOST_TOKEN)?,
            token_keys: Some(token_keys),
            ca: file(CA)?,
            tls: file(TLS)?,
        })
    }

    /// A directory that is being copied lacks some files, and has others still empty.
    fn require_all_of(&self, old: &Self) -> Result<()> {
        let lacking =
            std::iter::zip(old.filled(), self.filled()).find(|(old, new)| old.1 && !new.1);
        lacking.map_or(Ok(()), |((name, _), _)| {
            Err(Error::invalid(format!("{name} is now missing or empty")))
        })
    }

    fn filled(&self) -> [(&'static str, bool); 5] {
        let Self { token, host_token, token_keys, ca, tls } = self;
        [(TOKEN, token), (HOST_TOKEN, host_token), (TOKEN_KEYS, token_keys), (CA, ca), (TLS, tls)]
            .map(|(name, text)| (name, text.as_deref().is_some_and(|it| !bare(it).is_empty())))
    }
}

fn read(path: &Path) -> Result<Option<String>> {
    match forklog_core::text::read_text(path) {
        Ok(text) => Ok(Some(text)),
        Err(error) if error.kind() == NotFound => Ok(None),
        Err(error) => Err(Error::invalid(format!("cannot read {}: {error}", path.display()))),
    }
}

impl Loaded {
    /// Whether other servers deny this one's token, so that its keys are probably not the cluster's.
    pub fn is_rejected(&self) -> bool {
        let is_within = |span, at: Option<Instant>| at.is_some_and(|at| at.elapsed() < span);
        is_within(DENIAL_LASTS, *self.denied.lock())
            && !is_within(ACCEPTANCE_LASTS, *self.accepted.lock())
    }

    /// A server shows its admin token only with the calls that it sends to other servers.
    pub fn token_for(&self, call: &str) -> Option<&HeaderValue> {
        let is_for_a_server = is_between_servers(call) || call == ClusterStatus::NAME;
        self.host_token.as_ref().filter(|_| !is_for_a_server).or(self.token.as_ref())
    }

    fn parse(texts: Texts) -> Result<Self> {
        let bad = |file| move |error| Error::invalid(format!("malformed {file}: {error}"));
        let verifier = Verifier::new(texts.token_keys.as_deref().unwrap_or_default())?;
        // A client trusts no keys, so this holds only for nodes.
        let is_admin = |token| verifier.admit(bare(token)).is_ok_and(|it| it == Caller::Admin);
        if texts.host_token.as_deref().or(texts.token.as_deref()).is_some_and(is_admin) {
            return Err(Error::invalid(format!(
                "these credentials would show an admin token to hosts, for want of a {HOST_TOKEN}"
            ))
            .with_hint("issue them again with `forklog certs`"));
        }
        Ok(Self {
            verifier,
            token: texts.token.as_deref().map(bearer).transpose()?,
            host_token: texts.host_token.as_deref().map(bearer).transpose()?,
            trust: blake3::hash(texts.ca.as_deref().unwrap_or_default().as_bytes()),
            client_tls: texts.ca.as_deref().map(client_tls).transpose().map_err(bad(CA))?,
            server_tls: texts.tls.as_deref().map(server_tls).transpose().map_err(bad(TLS))?,
            accepted: Mutex::default(),
            denied: Mutex::default(),
            texts,
        })
    }
}

/// A token in a variable may have been taken from a file with a byte order mark.
fn bare(token: &str) -> &str {
    token.trim_start_matches('\u{feff}').trim()
}

fn bearer(token: &str) -> Result<HeaderValue> {
    let token = bare(token);
    if token.is_empty() {
        return Err(Error::denied("the token is empty").with_hint("`forklog token` makes one"));
    }
    let mut header = HeaderValue::try_from(format!("Bearer {token}"))
        .map_err(|_| Error::invalid("the token has a line break or a control character in it"))?;
    header.set_sensitive(true);
    Ok(header)
}

type TlsResult<T> = Result<Arc<T>, Box<dyn std::error::Error>>;

fn client_tls(ca: &str) -> TlsResult<ClientConfig> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(ca.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("it holds no certificate".into());
    }
    let mut config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".into()];
    Ok(config.into())
}

/// `pem` has a chain of certificates and its key.
pub fn server_tls(pem: &str) -> TlsResult<ServerConfig> {
    let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
    let mut config = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, PrivateKeyDer::from_pem_slice(pem.as_bytes())?)?;
    config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
    Ok(config.into())
}
