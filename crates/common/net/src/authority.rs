//! The private keys that make tokens and certificates. No running node needs them.

use std::path::{Path, PathBuf};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use forklog_core::{Error, Result};
use forklog_protocol::Caller;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PKCS_ED25519,
};

use crate::credentials::{CA, HOST_TOKEN, TLS, TOKEN, TOKEN_KEYS};
use crate::private_file::lock_private;
use crate::{Grant, tokens, write_private};

const CA_KEY: &str = "ca.key";
const SIGNING_KEY: &str = "token.key";

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Role {
    Server,
    Host,
    /// The stand-in store, which needs only a certificate.
    Store,
}

pub struct Authority {
    dir: PathBuf,
}

impl Authority {
    pub fn open(dir: &Path) -> Result<Self> {
        let authority = Self { dir: dir.to_owned() };
        authority.key(SIGNING_KEY)?;
        Ok(authority)
    }

    pub fn open_or_create(dir: &Path) -> Result<Self> {
        let authority = Self { dir: dir.to_owned() };
        // Credentials for many nodes may be made at once, and all must come from one authority.
        let _only_maker = lock_private(dir)?;
        if !dir.join(CA).exists() {
            if dir.join(CA_KEY).exists() {
                return Err(Error::invalid(format!("{} has {CA_KEY} but no {CA}", dir.display()))
                    .with_hint(format!(
                        "copy {CA} back from any node's credentials, or name a new directory"
                    )));
            }
            let key = certificate_key().map_err(key_error)?;
            write_private(&dir.join(CA_KEY), key.serialize_pem())?;
            write_private(&dir.join(CA), ca_params().self_signed(&key).map_err(key_error)?.pem())?;
        }
        if !dir.join(SIGNING_KEY).exists() {
            authority.rotate_token_key()?;
        }
        Ok(authority)
    }

    /// The certificate that clients trust.
    pub fn ca_file(&self) -> PathBuf {
        self.dir.join(CA)
    }

    pub fn token(&self, grant: impl Into<Grant>) -> Result<String> {
        tokens::sign(&self.key(SIGNING_KEY)?.serialize_der(), grant.into())
    }

    /// Signs with a new key from now on. Older tokens work until [`Self::retire_token_keys`].
    pub fn rotate_token_key(&self) -> Result<()> {
        let key = KeyPair::generate_for(&PKCS_ED25519).map_err(key_error)?;
        let is_first = !self.dir.join(TOKEN_KEYS).exists();
        let older = if is_first { String::new() } else { self.read(TOKEN_KEYS)? };
        write_private(&self.dir.join(TOKEN_KEYS), older + &public_line(&key))?;
        write_private(&self.dir.join(SIGNING_KEY), key.serialize_pem())
    }

    /// Stops accepting tokens of earlier keys, on each node once it is issued credentials again.
    pub fn retire_token_keys(&self) -> Result<()> {
        write_private(&self.dir.join(TOKEN_KEYS), public_line(&self.key(SIGNING_KEY)?))
    }

    /// Writes a node's credentials to `out`, where a running node picks them up. `names` are the
    /// host names and addresses that it is reached by; with none it can only listen on loopback.
    pub fn issue(&self, role: Role, names: &[String], out: &Path) -> Result<()> {
        if !names.is_empty() {
            write_private(&out.join(TLS), self.certificate(names)?)?;
        }
        write_private(&out.join(CA), self.read(CA)?)?;
        write_private(&out.join(TOKEN_KEYS), self.read(TOKEN_KEYS)?)?;
        let tokens: &[_] = match role {
            Role::Server => &[(TOKEN, Caller::Admin), (HOST_TOKEN, Caller::Host)],
            Role::Host => &[(TOKEN, Caller::Host)],
            Role::Store => &[],
        };
        tokens
            .iter()
            .try_for_each(|(file, scope)| write_private(&out.join(file), self.token(*scope)?))
    }

    /// The certificate and its key share a file, so that both are replaced in one step.
    fn certificate(&self, names: &[String]) -> Result<String> {
        let issuer = Issuer::new(ca_params(), self.key(CA_KEY)?);
        let mut params = CertificateParams::new(names).map_err(key_error)?;
        params.distinguished_name.push(DnType::CommonName, "forklog node");
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        params.use_authority_key_identifier_extension = true;
        let key = certificate_key().map_err(key_error)?;
        Ok(params.signed_by(&key, &issuer).map_err(key_error)?.pem() + &key.serialize_pem())
    }

    fn key(&self, file: &str) -> Result<KeyPair> {
        KeyPair::from_pem(&self.read(file)?).map_err(key_error)
    }

    fn read(&self, file: &str) -> Result<String> {
        let path = self.dir.join(file);
        forklog_core::text::read_text(&path)
            .map_err(|error| Error::invalid(format!("cannot read {}: {error}", path.display())))
    }
}

fn ca_params() -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "forklog cluster authority");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

fn public_line(key: &KeyPair) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(key.public_key_raw()) + "\n"
}

/// Browsers accept P-256, and its handshakes cost a small part of what the library's default does.
fn certificate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn key_error(error: rcgen::Error) -> Error {
    Error::invalid(format!("bad key or certificate name: {error}"))
}
