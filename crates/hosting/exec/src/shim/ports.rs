//! Connections to a container's loopback.
//!
//! The shim makes each one, in the container's network, and hands its socket to the host. The host then
//! carries the bytes, so they take no process of the container's and none of its limits.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::{Error, ErrorCode, Result};
use forklog_protocol::api::{Done, ForwardPort};
use forklog_protocol::{Call, call};
use rustix::process::{PidfdFlags, pidfd_open};
use rustix::thread::{ThreadNameSpaceType, move_into_thread_name_spaces};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream, UnixStream};
use tokio::time::{sleep, timeout};

use super::output_gate::BehindGate;
use super::services::Services;
use super::{WAIT_MAX, relay};
use crate::container::lifecycle::Containers;
use crate::container::tenancy::Container;
use crate::network::in_new_thread;
use crate::registry::greeted;
use crate::{LeaseMount, greeting};

const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// On loopback, only a full backlog makes a connection wait. Its caller tries again for as long as it likes.
const DIAL_TIME_MAX: Duration = Duration::from_secs(4);

/// Asks whether the container to which a connection was made is still running.
#[derive(Serialize, Deserialize)]
pub struct ConfirmContainer {
    instance: u64,
}
call!(ConfirmContainer => Done, "confirm-container", Json, Admin);

/// The shim's side.
pub struct Ports {
    pub containers: Arc<Containers>,
    pub services: Arc<Services>,
}

impl Ports {
    /// It starts nothing, since it is asked again and again.
    pub fn check(&self, ForwardPort { port, .. }: ForwardPort) -> Result<Done> {
        if port == 0 {
            return Err(Error::invalid("a port has a number from 1 to 65535"));
        }
        self.containers.check_is_reachable().map(|()| Done {})
    }

    pub async fn confirm(self: Arc<Self>, call: ConfirmContainer) -> Result<Done> {
        match self.containers.last().await.filter(|it| it.instance == call.instance) {
            Some(container) if container.is_undisturbed().await => Ok(Done {}),
            _ => Err(container_died()),
        }
    }

    /// The answer is a byte that says whether it succeeded, and then the socket or the error.
    pub async fn answer(self: Arc<Self>, call: &str, mut host: UnixStream) -> io::Result<()> {
        let connect = async { self.connect(ForwardPort::WIRE.decode(call.as_bytes())?).await };
        let is_slow = |_| Err(Error::unavailable("the container has not taken the connection yet"));
        match timeout(WAIT_MAX, connect).await.unwrap_or_else(is_slow) {
            Ok((socket, instance)) => {
                host.write_u8(true.into()).await?;
                greeting::send(&host, &ConfirmContainer { instance }, &[socket.as_fd()])
            }
            Err(error) => {
                host.write_u8(false.into()).await?;
                host.write_all(&serde_json::to_vec(&error)?).await
            }
        }
    }

    async fn connect(self: Arc<Self>, call: ForwardPort) -> Result<(TcpStream, u64)> {
        self.check(call)?;
        let (this, port) = (self.clone(), call.port);
        // A container's start must not be dropped halfway.
        let starting = tokio::spawn(async move {
            this.services.prepare().await?;
            match this.containers.current() {
                Some(container) => Ok(container),
                None => this.containers.running().await,
            }
        });
        let container = starting.await.map_err(|panic| Error::internal(panic.to_string()))??;
        loop {
            let dial = connect_within(&container, self.containers.own_address()?, port);
            let Ok(dialled) = timeout(DIAL_TIME_MAX, dial).await else {
                let message = format!("the program on port {port} is accepting no connection");
                return Err(Error::unavailable(message).with_code(ErrorCode::NotAccepting));
            };
            match dialled {
                Ok(Some(socket)) => return Ok((socket, container.instance)),
                Ok(None) if self.services.are_starting() => sleep(RETRY_PAUSE).await,
                Ok(None) => {
                    // The machine may have ended the program that listened, which is then not to blame.
                    if let Some(loss) = self.containers.interruption().await {
                        return Err(loss);
                    }
                    let message = format!("nothing listens on port {port} of the container");
                    return Err(Error::not_found(message)
                        .with_hint("`forklog services` shows what its services have printed"));
                }
                Err(cause) => {
                    return Err(Error::unavailable(format!("cannot reach port {port}: {cause}")));
                }
            }
        }
    }
}

/// A program that listens on `localhost` may have chosen either address, and one that listens on its
/// host's name has `own`.
async fn connect_within(
    container: &Container,
    own: Ipv4Addr,
    port: u16,
) -> io::Result<Option<TcpStream>> {
    let init = pidfd_open(container.process, PidfdFlags::empty())?;
    // A dead one's id may have gone to a process that is in the machine's own network.
    if !container.is_alive() {
        return Err(io::Error::other("the container has died"));
    }
    let (v4, v6, named) = in_new_thread(|| {
        move_into_thread_name_spaces(init.as_fd(), ThreadNameSpaceType::NETWORK)?;
        Ok((TcpSocket::new_v4()?, TcpSocket::new_v6().ok(), TcpSocket::new_v4()?))
    })?;
    let v6 = v6.map(|socket| (socket, IpAddr::from(Ipv6Addr::LOCALHOST)));
    for (socket, address) in
        [(v4, Ipv4Addr::LOCALHOST.into())].into_iter().chain(v6).chain([(named, own.into())])
    {
        match socket.connect((address, port).into()).await {
            // A socket that happens to be given the very port that it calls connects to itself.
            Ok(socket) if socket.local_addr()?.port() == port => {}
            Ok(socket) => return Ok(Some(socket)),
            Err(cause) if address.is_ipv6() || cause.kind() == io::ErrorKind::ConnectionRefused => {
            }
            Err(cause) => return Err(cause),
        }
    }
    Ok(None)
}

impl LeaseMount {
    /// The host's side. The call `forward` must have come first, since that starts the shim.
    pub async fn connect_to_port(
        &self,
        behind: BehindGate,
        port: u16,
    ) -> Result<(TcpStream, ConfirmContainer)> {
        let call = ForwardPort::WIRE.encode(&ForwardPort { lease: self.lease, port });
        let ask = async {
            let mut shim = relay::call_shim(behind, self, ForwardPort::TO_HOST, &call).await?;
            if shim.read_u8().await? == u8::from(false) {
                let mut error = Vec::new();
                shim.read_to_end(&mut error).await?;
                return Ok(Err(serde_json::from_slice(&error)?));
            }
            let (container, socket) = greeted(&shim).await?;
            TcpStream::from_std(socket.into()).map(|socket| Ok((socket, container)))
        };
        ask.await.map_err(|cause| {
            Error::unavailable(format!("cannot reach the shim of {}: {cause}", self.lease))
        })?
    }

    /// The kernel closes a killed process's connections in the ordinary way, so an end counts only
    /// if this succeeds after it.
    pub async fn confirm_container(
        &self,
        behind: BehindGate,
        call: &ConfirmContainer,
    ) -> Result<()> {
        let body = ConfirmContainer::WIRE.encode(call);
        let answer = relay::ask_running_shim(behind, self, ConfirmContainer::NAME, &body).await;
        answer.map_err(|_| container_died())?.map(drop)
    }
}

fn container_died() -> Error {
    Error::unavailable("the container has died under the connection")
}
