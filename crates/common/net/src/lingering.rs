//! Lets an HTTP/1 client see a refusal that came before its request was read.
//!
//! Closing a socket that has unread bytes resets it. The client then loses the answer, and takes a
//! definite no for an outage.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::Version;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};

/// Most clients read nothing until they have sent everything, which may be a whole archive.
const LINGER_MAX: Duration = Duration::from_secs(60);

pub fn linger(request: Request) -> Request {
    match request.version() {
        Version::HTTP_2 => request,
        _ => request.map(|body| Body::new(Lingering(body))),
    }
}

/// Once dropped, it reads the rest of itself and throws that away.
struct Lingering(Body);

impl HttpBody for Lingering {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.0).poll_frame(cx)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for Lingering {
    fn drop(&mut self) {
        let mut rest = std::mem::take(&mut self.0);
        if let (false, Ok(runtime)) = (rest.is_end_stream(), tokio::runtime::Handle::try_current())
        {
            let discard = async move { while let Some(Ok(_)) = rest.frame().await {} };
            runtime.spawn(async { tokio::time::timeout(LINGER_MAX, discard).await });
        }
    }
}
