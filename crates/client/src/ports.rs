//! Carries TCP connections from this machine to a port of a lease's container.

use std::convert::Infallible;
use std::time::Duration;

use forklog_core::retry::retry_through_saves;
use forklog_core::{Error, ErrorKind, Result};
use forklog_net::callers_tcp_stream;
use forklog_protocol::Call;
use forklog_protocol::api::ForwardPort;
use forklog_protocol::stream::Stream;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::{TcpListener, TcpStream};
use tokio::time::sleep;

use crate::Client;

/// Later ones wait in the kernel's backlog. It leaves room under the usual limit of 1,024 open files.
const CONNECTIONS_MAX: usize = 256;
/// Keeps a process that is out of descriptors from spinning.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

impl Client {
    /// Tries the servers in turn, from the one that answered last.
    pub async fn open_stream(&self, name: &str, query: &str) -> Result<Stream> {
        let mut addresses = self.servers.addresses().into_iter().cycle();
        let attempt = || {
            let to = addresses.next().expect("a client has a server");
            async move { self.servers.net().0.open(&to, name, query).await }
        };
        retry_through_saves(self.timeout, attempt).await
    }

    /// Forwards each connection to `listener`, until the lease or the token ends. An outage only breaks
    /// connections. `tell` gets the cause of each that fails, unless one of its own ends broke it.
    pub async fn forward(
        &self,
        call: ForwardPort,
        listener: TcpListener,
        tell: impl Fn(Error),
    ) -> Result<Infallible> {
        let carry = async |socket: TcpStream| {
            let local = callers_tcp_stream(socket)?;
            local.splice(self.open_stream(ForwardPort::NAME, &call.query()).await?).await
        };
        let mut refusal = std::pin::pin!(async {
            loop {
                sleep(ForwardPort::CONFIRM_INTERVAL).await;
                match self.call(&call).await {
                    Err(error) if !error.is_retryable() => return error,
                    _ => {}
                }
            }
        });
        let mut connections = FuturesUnordered::new();
        loop {
            tokio::select! {
                error = &mut refusal => return Err(error),
                accepted = listener.accept(), if connections.len() < CONNECTIONS_MAX => {
                    match accepted {
                        Ok((socket, _)) => connections.push(carry(socket)),
                        Err(_) => sleep(ACCEPT_PAUSE).await,
                    }
                }
                Some(outcome) = connections.next() => match outcome {
                    Err(error) if error.kind != ErrorKind::Interrupted => tell(error),
                    _ => {}
                }
            }
        }
    }
}
