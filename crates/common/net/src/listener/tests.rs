//! The clock is paused in most of these, and moves only when nothing else can.

use axum::routing::{get, post};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http2;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::*;
use crate::{Authority, Role};

const HOUR: Duration = Duration::from_secs(3600);
const LARGE_BYTES: usize = 32 << 20;
const QUICK: &str = "GET /quick HTTP/1.1\r\n\r\n";
const LARGE: &str = "GET /large HTTP/1.1\r\n\r\n";

fn routes() -> axum::Router {
    axum::Router::new()
        .route("/quick", get(async || "done"))
        .route("/slow", get(async || sleep(HOUR).await))
        .route("/large", get(async || vec![0; LARGE_BYTES]))
        .route("/upload", post(async |_: Bytes| "done"))
}

/// The caller's end, and the seconds after which the server's ends.
fn connect() -> (DuplexStream, JoinHandle<u64>) {
    let ((ours, theirs), opened) = (duplex(64 << 10), Instant::now());
    let served = tokio::spawn(async move {
        let (callers, full) = (Share::new("callers", 1), Arc::default());
        converse(theirs, None, Room { routes: routes(), tls: None, callers, full }).await;
        opened.elapsed().as_secs()
    });
    (ours, served)
}

#[tokio::test(start_paused = true)]
async fn a_caller_that_falls_silent_anywhere_is_closed() {
    let cases = [
        ("", 30..35),
        ("GET /quick HTT", 30..35),
        ("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 30..35),
        ("POST /upload HTTP/1.1\r\ncontent-length: 9\r\n\r\nhalf", 30..50),
        (LARGE, 30..50),
        (QUICK, 90..110),
        (&format!("{QUICK}GET /qu"), 90..110),
        ("GET /slow HTTP/1.1\r\n\r\n", 3690..3710),
    ];
    for (sent, expected) in cases {
        let (mut caller, served) = connect();
        caller.write_all(sent.as_bytes()).await.unwrap();
        let seconds = timeout(2 * HOUR, served).await.expect(sent).unwrap();
        assert!(expected.contains(&seconds), "{sent:?} was closed after {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_gets_everything() {
    let (mut caller, _served) = connect();
    caller.write_all(LARGE.as_bytes()).await.unwrap();
    for _ in 0..LARGE_BYTES >> 15 {
        caller.read_exact(&mut [0; 1 << 15]).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_that_keeps_calling_stays_until_it_leaves_a_reply_unread() {
    let (caller, served) = connect();
    let (mut sender, link) =
        http2::handshake(TokioExecutor::new(), TokioIo::new(caller)).await.unwrap();
    tokio::spawn(link);
    let mut get = async |path: &str| {
        let request = hyper::Request::get(format!("http://node{path}")).body(Empty::<Bytes>::new());
        sender.send_request(request.unwrap()).await
    };
    for _ in 0..1800 {
        assert_eq!(get("/quick").await.unwrap().collect().await.unwrap().to_bytes(), "done");
        sleep(Duration::from_secs(2)).await;
    }
    let _unread = get("/large").await.unwrap();
    for _ in 0..30 {
        _ = get("/quick").await;
        sleep(Duration::from_secs(2)).await;
    }
    assert!(served.is_finished());
}

#[tokio::test]
async fn a_full_node_closes_silent_connections_and_keeps_working_ones() {
    let dir = tempfile::tempdir().unwrap();
    let credentials = dir.path().join("node");
    let authority = Authority::open_or_create(&dir.path().join("authority")).unwrap();
    authority.issue(Role::Server, &[], &credentials).unwrap();
    let listen = "127.0.0.1:0".parse().unwrap();
    let listener = Listener::bind(&ListenArgs { listen, advertise: None, credentials }).unwrap();
    let address = listener.socket.local_addr().unwrap();
    tokio::spawn(listener.serve_at_most(3, routes()));

    let open = async || TcpStream::connect(address).await.unwrap();
    let call = async |caller: &mut TcpStream| {
        caller.write_all(QUICK.as_bytes()).await.unwrap();
        let mut reply = Vec::new();
        while !reply.ends_with(b"done") {
            reply.push(caller.read_u8().await.unwrap());
        }
    };
    let mut working = open().await;
    call(&mut working).await;
    let silent = [open().await, open().await];
    call(&mut open().await).await;
    call(&mut working).await;
    // The newcomer was served only because one of these had been closed.
    let ends = silent.map(|it| std::io::Read::read(&mut it.into_std().unwrap(), &mut [0]).ok());
    assert!(ends.contains(&Some(0)), "{ends:?}");
}
