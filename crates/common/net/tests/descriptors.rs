//! A server with few descriptors, and more callers and hosts than it has room for.

use std::sync::Arc;

use axum::extract::Request;
use axum::routing::{get, post};
use forklog_core::descriptors::{self, Shares};
use forklog_core::{ErrorKind, membership_thread};
use forklog_net::{
    Authority, ListenArgs, Listener, Refusal, Role, StreamRequest, Throttle, connect,
};
use forklog_protocol::{Address, Net};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

const LIMIT: u64 = 512;

fn server(routes: axum::Router, shares: &Shares) -> (TempDir, Address, Net) {
    membership_thread::start();
    let dir = TempDir::new().unwrap();
    let (listen, credentials) = (([127, 0, 0, 1], 0).into(), dir.path().join("server"));
    let authority = Authority::open_or_create(&dir.path().join("authority")).unwrap();
    authority.issue(Role::Server, &[], &credentials).unwrap();
    let listener = Listener::bind(&ListenArgs { listen, advertise: None, credentials }).unwrap();
    let net = connect(listener.credentials(), &Throttle::default());
    let address = listener.address().clone();
    listener.serve_with_membership(routes, shares.clone());
    (dir, address, net)
}

/// Calls that say when they have begun, and end when they are let.
fn held_calls() -> (axum::Router, mpsc::UnboundedReceiver<()>, Arc<Semaphore>) {
    let ((tell, begun), ends) = (mpsc::unbounded_channel(), Arc::new(Semaphore::new(0)));
    let may_end = ends.clone();
    let hold = async move || {
        tell.send(()).unwrap();
        may_end.acquire().await.unwrap().forget();
    };
    let routes = axum::Router::new().route("/{version}/hold", post(hold));
    (routes.fallback(async || "done"), begun, ends)
}

/// Sends a call over HTTP/1, and keeps the connection for as long as the server does.
async fn send(to: &Address, name: &str) -> impl Future<Output = String> + use<> {
    let mut caller = TcpStream::connect(to.0.trim_start_matches("http://")).await.unwrap();
    let _ = caller.write_all(format!("POST /v1/{name} HTTP/1.1\r\n\r\n").as_bytes()).await;
    async move {
        let mut reply = String::new();
        let _ = caller.read_to_string(&mut reply).await;
        reply
    }
}

#[tokio::test]
async fn a_full_server_hears_new_pings_and_lets_callers_wait_or_go_elsewhere() {
    let (shares, (routes, mut begun, ends)) = (Shares::within(LIMIT).unwrap(), held_calls());
    let (_dir, address, net) = server(routes, &shares);
    let mut busy = FuturesUnordered::new();
    for _ in 0..shares.callers.size {
        busy.push(send(&address, "hold").await);
        begun.recv().await;
    }
    let mut further = FuturesUnordered::new();
    for _ in 0..100 {
        further.push(send(&address, "quick").await);
    }
    while further.len() > shares.queued_callers.size {
        assert_eq!(further.next().await.unwrap(), "");
    }

    let ping = async move { net.0.send(&address, "server/ping", Default::default()).await };
    assert_eq!(membership_thread::spawn(ping).await.unwrap().unwrap(), "done");

    // One place is enough for all who wait, since each gives it up with its reply.
    ends.add_permits(1);
    assert!(busy.next().await.unwrap().contains("connection: close"));
    while let Some(reply) = further.next().await {
        assert!(reply.ends_with("done"), "{reply:?}");
    }
}

#[tokio::test]
async fn a_stream_keeps_its_place_among_the_callers() {
    let (shares, (tell, mut opened)) = (Shares::within(LIMIT).unwrap(), mpsc::unbounded_channel());
    let accept = async move |mut request: Request| {
        let request = StreamRequest::of(&mut request)?;
        Ok::<_, Refusal>(request.accept(async move |stream| drop(tell.send(stream))))
    };
    let routes = axum::Router::new().route("/{version}/stream", get(accept));
    let (_dir, address, net) = server(routes, &shares);
    let _ends = (net.0.open(&address, "stream", "").await.unwrap(), opened.recv().await);
    assert_eq!(shares.callers.taken(), 1);
}

#[tokio::test]
async fn a_server_reaches_more_hosts_than_it_has_descriptors_for_by_turns() {
    let shares = descriptors::divide(LIMIT).unwrap();
    let (_dir, _, net) = server(axum::Router::new(), shares);
    let ((routes, mut begun, ends), mut hosts) = (held_calls(), Vec::new());
    for _ in 0..2 * shares.nodes.size {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        hosts.push(Address(format!("http://{}", listener.local_addr().unwrap()).into()));
        tokio::spawn(axum::serve(listener, routes.clone()).into_future());
    }
    let call = |host: &Address, name: &'static str| {
        let (net, host) = (net.clone(), host.clone());
        tokio::spawn(async move { net.0.send(&host, name, Default::default()).await })
    };
    for host in &hosts {
        call(host, "quick").await.unwrap().unwrap();
    }

    let (busy, others) = hosts.split_at(shares.nodes.size);
    let mut held = Vec::new();
    for host in busy {
        held.push(call(host, "hold"));
        begun.recv().await;
    }
    let refusal = call(&others[0], "quick").await.unwrap().unwrap_err();
    assert_eq!(refusal.kind, ErrorKind::Unavailable);
    assert!(refusal.message.contains("descriptors for its nodes"), "{refusal:?}");
    ends.add_permits(held.len());
    for call in held {
        call.await.unwrap().unwrap();
    }
    call(&others[0], "quick").await.unwrap().unwrap();
}
