//! Keeps a server's connections to the store within their [share](forklog_core::descriptors).

use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use forklog_core::descriptors::{self, Place, Shares, StoreShare};
use forklog_core::flow::Progress;
use futures::future::BoxFuture;
use object_store::client::{HttpError, HttpErrorKind};
use tokio::time::timeout;
use tower::{BoxError, Service};

use crate::complaints::Complaint;

/// The library goes on opening a connection whose request has found another, and nothing else ends that.
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
/// TCP sends its first packet again after this long. The log then tells a bad network from a slow store.
const RESENT_AFTER: Duration = Duration::from_secs(1);

static SLOW_OPENINGS: Complaint = Complaint::new();

fn share_of_this_thread() -> Option<&'static StoreShare> {
    descriptors::shares().and_then(Shares::for_store)
}

pub fn bound(pool: reqwest::ClientBuilder, share: Option<&StoreShare>) -> reqwest::ClientBuilder {
    let Some(StoreShare { idle_max, .. }) = share else { return pool };
    pool.pool_max_idle_per_host(*idle_max).connector_layer(tower::layer::layer_fn(BoundedConnector))
}

/// Keep the place until the whole answer has been read.
pub async fn place_for_request() -> Result<Option<Place>, HttpError> {
    let Some(share) = share_of_this_thread() else { return Ok(None) };
    let place = share.requests.take_soon().await;
    // The wait must not count as the store's silence, or a long queue would let no request finish.
    Progress::report();
    place.map(Some).map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))
}

#[derive(Clone)]
struct BoundedConnector<S>(S);

impl<S, Target> Service<Target> for BoundedConnector<S>
where
    S: Service<Target, Error = BoxError, Future: Send> + Clone + Send + 'static,
    Target: Send + 'static,
{
    type Response = S::Response;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<S::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, target: Target) -> Self::Future {
        let (mut connector, share) = (self.0.clone(), share_of_this_thread());
        Box::pin(async move {
            let _place = match share {
                Some(share) => Some(share.openings.take_soon().await?),
                None => None,
            };
            std::future::poll_fn(|cx| connector.poll_ready(cx)).await?;
            let began = Instant::now();
            let opened = timeout(OPENING_TIMEOUT, connector.call(target)).await;
            if began.elapsed() >= RESENT_AFTER && SLOW_OPENINGS.is_due() {
                let (took, has_opened) = (began.elapsed(), matches!(opened, Ok(Ok(_))));
                tracing::warn!(?took, has_opened, "a connection to the store was slow to open");
            }
            opened?
        })
    }
}
