//! `certs` and `token`, which use the authority's keys and call no node.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;

use forklog_core::{Error, FamilyId, NamespaceName, Result, SessionId};
use forklog_net::{Authority, Grant, Role, token_id};
use forklog_protocol::Caller;
use serde_json::json;

use crate::context::Context;
use crate::report::{Report, note};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make a node's certificate and tokens, and the cluster's authority if it is new
    Certs(CertsArgs),
    /// Make a token, or replace the key that signs them
    Token(TokenArgs),
}

#[derive(clap::Args)]
pub struct CertsArgs {
    /// The kind of node
    role: Role,
    /// The host names and addresses that the node is reached by
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// The directory with the cluster's private keys. Keep it off the nodes
    #[arg(long, env = "FORKLOG_AUTHORITY", value_name = "DIR")]
    authority: PathBuf,
    /// Where to write the directory for the node's --credentials
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

#[derive(clap::Args)]
pub struct TokenArgs {
    /// What it allows
    #[arg(long, value_enum, default_value = "client")]
    scope: Scope,
    /// Confine a client's token to one family, named by its id or any of its sessions
    #[arg(long, value_name = "S", value_parser = family, conflicts_with = "scope")]
    family: Option<FamilyId>,
    /// Confine a client's or a read-only token to this namespace, with its own keys, bases and sessions
    #[arg(long, value_name = "NAME", conflicts_with_all = ["family", "rotate_key", "retire_keys"])]
    namespace: Option<NamespaceName>,
    /// How long it lasts, such as 90m or 7d [default: until its key is retired]
    #[arg(long, value_name = "DURATION", value_parser = forklog_core::parse_duration)]
    expires: Option<Duration>,
    /// How many calls a second it may make to each server. Admin and host tokens have no limit
    /// [default: 50000]
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU32>,
    /// Sign with a new key from now on. Older tokens keep working
    #[arg(long, conflicts_with_all = ["scope", "family", "expires", "rate", "retire_keys"])]
    rotate_key: bool,
    /// Stop accepting the tokens of every key but the newest
    #[arg(long, conflicts_with_all = ["scope", "family", "expires", "rate"])]
    retire_keys: bool,
    /// The directory with the cluster's private keys [default: the local cluster's]
    #[arg(long, env = "FORKLOG_AUTHORITY", value_name = "DIR")]
    authority: Option<PathBuf>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scope {
    Admin,
    Host,
    Client,
    ReadOnly,
}

impl Command {
    pub async fn run(self, cx: &Context) -> Result<Report> {
        match self {
            Self::Certs(CertsArgs { role, names, authority, out }) => {
                // Credentials from a mistyped directory would cut a node off from its cluster.
                if Authority::open(&authority).is_err() {
                    note(format_args!("making a new authority in {}", authority.display()));
                }
                let authority = Authority::open_or_create(&authority)?;
                authority.issue(role, &names, &out)?;
                let (out, ca) = (out.to_string_lossy(), authority.ca_file());
                Ok(Report::new(&json!({ "credentials": out, "ca": ca.to_string_lossy() }), out))
            }
            Self::Token(args) if args.rotate_key || args.retire_keys => args.change_keys(cx).await,
            Self::Token(args) => {
                let token = args.authority(cx)?.token(args.grant()?)?;
                Ok(Report::new(&json!({ "token": token, "id": token_id(&token) }), token))
            }
        }
    }
}

impl TokenArgs {
    fn named_authority(&self, cx: &Context) -> Option<&PathBuf> {
        self.authority.as_ref().filter(|_| !cx.is_cluster_before_authority)
    }

    fn authority(&self, cx: &Context) -> Result<Authority> {
        match self.named_authority(cx) {
            Some(dir) => Authority::open(dir),
            None if cx.endpoint.urls().is_none() => cx.local_cluster()?.authority(),
            None => {
                Err(Error::invalid("tokens are signed with the keys of the cluster's authority")
                    .with_hint("add --authority DIR, as given to `forklog certs`"))
            }
        }
    }

    fn grant(&self) -> Result<Grant> {
        let scope = self.family.map(Caller::from).unwrap_or(match self.scope {
            Scope::Admin => Caller::Admin,
            Scope::Host => Caller::Host,
            Scope::Client => Caller::Client,
            Scope::ReadOnly => Caller::ReadOnly,
        });
        let scope = match (self.namespace, scope) {
            (None, _) => scope,
            (Some(namespace), Caller::Client | Caller::ReadOnly) => {
                Caller::Team { namespace, is_read_only: scope == Caller::ReadOnly }
            }
            (Some(_), _) => return Err(Error::invalid("admin and host tokens have no namespace")),
        };
        Ok(Grant { scope, lifetime: self.expires, rate: self.rate })
    }

    async fn change_keys(&self, cx: &Context) -> Result<Report> {
        let authority = self.authority(cx)?;
        if self.rotate_key { authority.rotate_token_key() } else { authority.retire_token_keys() }?;
        match self.named_authority(cx) {
            Some(_) => note("this takes effect on each node once `forklog certs` is run for it"),
            None => cx.local_cluster()?.spread_keys().await?,
        }
        Ok(Report::done())
    }
}

fn family(text: &str) -> Result<FamilyId> {
    text.parse().or_else(|_| text.parse::<SessionId>().map(|session| session.family))
}
