//! A host's end of a stream, to a port, a file or a command.

use std::path::PathBuf;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request};
use axum::response::Response;
use axum::routing::get;
use forklog_core::Error;
use forklog_exec::{LeaseMount, Output, OutputGate, Ungated};
use forklog_host::Host;
use forklog_net::{Credentials, Refusal, StreamRequest, authorize, tcp_stream};
use forklog_protocol::Access;
use forklog_protocol::api::{Channel, ForwardPort};
use forklog_protocol::node::OpenChannel;
use forklog_protocol::version::NODE_VERSION;

use super::forwards::Forwards;

/// The server that calls has checked its own caller's rights, and keeps checking the lease.
pub fn routes(
    host: Host,
    mount_dir: PathBuf,
    credentials: Credentials,
    forwards: Forwards,
) -> axum::Router {
    let (shims_host, shims_dir, shims_credentials) =
        (host.clone(), mount_dir.clone(), credentials.clone());
    let open = async move |mut request: Request| -> Result<Response, Refusal> {
        authorize(&shims_credentials, request.headers(), Access::Host, Channel::TO_HOST)?;
        let Query(call) = Query::<OpenChannel>::try_from_uri(request.uri()).map_err(malformed)?;
        let asked = StreamRequest::of(&mut request)?;
        let mount = LeaseMount { lease: call.lease, mount_dir: shims_dir };
        let gate = OutputGate::of(&shims_host, call.lease).await?;
        // It is accepted first, so that a long save does not pass for a host that is out of reach.
        Ok(asked.accept(async move |server| {
            match gate.pass_stream(Output::Piece, mount.open_channel(&call).await).await {
                Ok(shim) => _ = server.splice(shim).await,
                Err(error) => server.close(&Err(error)).await,
            }
        }))
    };
    let connect = async move |mut request: Request| -> Result<Response, Refusal> {
        authorize(&credentials, request.headers(), Access::Host, ForwardPort::TO_HOST)?;
        let Query(ForwardPort { lease, port }) =
            Query::try_from_uri(request.uri()).map_err(malformed)?;
        let asked = StreamRequest::of(&mut request)?;
        let mount = LeaseMount { lease, mount_dir };
        let gate = OutputGate::of(&host, lease).await?;
        let admission = forwards.admit(lease).await;
        let connect = |behind| async move {
            let (socket, container) = mount.connect_to_port(behind, port).await?;
            let lives = async move { mount.confirm_container(behind, &container).await };
            Ok(tcp_stream(socket)?.ending_only_if(lives))
        };
        let port = gate.pass_stream(Output::Traffic, Ungated::read(connect).await).await?;
        Ok(asked.accept(async move |server| {
            let _ = server.splice(port).await;
            drop(admission);
        }))
    };
    axum::Router::new()
        .route(&format!("/v{NODE_VERSION}/{}", ForwardPort::TO_HOST), get(connect))
        .route(&format!("/v{NODE_VERSION}/{}", Channel::TO_HOST), get(open))
}

fn malformed(cause: QueryRejection) -> Error {
    Error::invalid(format!("malformed query: {cause}"))
}
