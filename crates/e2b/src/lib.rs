//! The *front*, which serves E2B's API for a cluster, so that code written for E2B runs unchanged.
//!
//! A sandbox is a sealed session, and a template is a base. The front keeps nothing but caches: a
//! sandbox's deadline and settings are in its session, its processes are its host's, and its tokens come
//! from a secret that all fronts share. So any front can take any request, and any may be killed.
//!
//! E2B has three services, and one address serves them all:
//!
//! | module | service | caller shows |
//! |---|---|---|
//! | `api`, `templates` | sandboxes, snapshots and templates | a forklog token, with which the calls are made |
//! | `envd` | processes and files, after E2B's daemon in each sandbox | the sandbox's access token |
//! | `ports` | HTTP to a port of a sandbox | the sandbox's id, which cannot be guessed |

mod api;
mod envd;
mod front;
mod http;
mod listener;
mod ports;
mod refusal;
mod routing;
mod sandbox;
mod secret;
mod templates;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use forklog_client::Endpoint;
use forklog_core::Result;

use crate::front::Front;
use crate::listener::Listener;

/// A caller that does not read may keep its call from hearing of a stop.
const STOP_TIME_MAX: Duration = Duration::from_secs(2);
/// Nothing shows when a call's last words have reached its socket.
const FLUSH_TIME: Duration = Duration::from_millis(250);

#[derive(Clone, clap::Args)]
#[command(after_help = "Its own token must be a client's with no namespace. Callers bring theirs.")]
pub struct FrontArgs {
    /// The address to listen on. Anything but loopback needs a certificate
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// At least 32 random bytes, the same for every front and for as long as any sandbox exists
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// A certificate for *.DOMAIN in PEM, with its chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Let every fork, pause and snapshot go on without the sandbox's live processes
    #[arg(long)]
    drop_processes: bool,
    /// A key of a sandbox's metadata whose value, if it has one, names its template
    #[arg(long, value_name = "KEY")]
    template_key: Option<String>,
}

/// Serves until `stop` returns. `timeout` bounds how long each call to the cluster is retried.
pub async fn serve(
    args: FrontArgs,
    endpoint: Endpoint,
    timeout: Duration,
    stop: impl Future,
) -> Result<()> {
    let front = Arc::new(Front::new(args, endpoint, timeout)?);
    let listener = Listener::bind(&front.args)?;
    tracing::info!(url = listener.url(), "serving E2B's API");
    tokio::spawn(sandbox::sweep(front.clone()));
    tokio::spawn(listener.serve(routing::router(front.clone())));
    stop.await;
    front.is_stopping.send_replace(true);
    let _ = tokio::time::timeout(STOP_TIME_MAX, front.is_stopping.closed()).await;
    tokio::time::sleep(FLUSH_TIME).await;
    Ok(())
}
