//! A host's end of a forwarded connection.

use std::path::PathBuf;

use axum::extract::{Query, Request};
use axum::response::Response;
use axum::routing::get;
use forklog_core::Error;
use forklog_exec::{LeaseMount, OutputGate};
use forklog_host::Host;
use forklog_net::{Credentials, Refusal, StreamRequest, authorize, tcp_stream};
use forklog_protocol::Access;
use forklog_protocol::api::ForwardPort;
use forklog_protocol::version::NODE_VERSION;

/// The server that calls has checked its own caller's rights, and keeps checking the lease.
pub fn routes(host: Host, mount_dir: PathBuf, credentials: Credentials) -> axum::Router {
    let connect = async move |mut request: Request| -> Result<Response, Refusal> {
        authorize(&credentials, request.headers(), Access::Host, ForwardPort::TO_HOST)?;
        let Query(ForwardPort { lease, port }) = Query::try_from_uri(request.uri())
            .map_err(|cause| Error::invalid(format!("malformed query: {cause}")))?;
        let asked = StreamRequest::of(&mut request)?;
        let mount = LeaseMount { lease, mount_dir };
        let gate = OutputGate::of(&host, lease).await?;
        let connected = mount.connect_to_port(port).await.and_then(|(socket, container)| {
            let lives = async move { mount.confirm_container(&container).await };
            Ok(tcp_stream(socket)?.ending_only_if(lives))
        });
        let port = gate.pass_stream(connected).await?;
        Ok(asked.accept(async move |server| _ = server.splice(port).await))
    };
    axum::Router::new().route(&format!("/v{NODE_VERSION}/{}", ForwardPort::TO_HOST), get(connect))
}
