//! What the client sends, seen through a relay in front of the stand-in.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use forklog_core::flow::Progress;
use forklog_core::retry::retry;
use forklog_core::{Condition, DAMAGE_TRIAL_SUFFIX, Error, ErrorKind, TRIAL_PREFIX};
use forklog_standin::{Args, StandIn};
use forklog_store::{Keys, StoreArgs};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

async fn listen() -> (TcpListener, u16) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let port = listener.local_addr().unwrap().port();
    (listener, port)
}

/// The head of the request that a read with these arguments sends to `listener`.
async fn head_of_a_read(listener: TcpListener, args: StoreArgs) -> Vec<String> {
    let dir = TempDir::new().unwrap();
    let keys = dir.path().join("keys");
    Keys::generate().write(&keys).unwrap();
    let store = StoreArgs { store_credentials: Some(keys), ..args }.open().unwrap();
    tokio::spawn(async move { store.get("key").await });
    let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
    let mut head = Vec::new();
    while let Some(line) = lines.next_line().await.unwrap().filter(|line| !line.is_empty()) {
        head.push(line);
    }
    head
}

#[tokio::test]
async fn a_virtual_hosted_request_names_the_bucket_in_its_host() {
    let (listener, port) = listen().await;
    let args = StoreArgs::new(format!("http://localhost:{port}/lab/prefix"), None);
    let head = head_of_a_read(listener, StoreArgs { store_virtual_hosted: true, ..args }).await;
    assert_eq!(head[0], "GET /prefix/key HTTP/1.1");
    assert!(head.contains(&format!("host: lab.localhost:{port}")), "{head:?}");
}

#[tokio::test]
async fn a_proxy_that_was_asked_for_is_used() {
    let ((proxy, port), (_store, store_port)) = (listen().await, listen().await);
    let store_proxy = Some(format!("http://127.0.0.1:{port}"));
    let args = StoreArgs::new(format!("https://127.0.0.1:{store_port}/lab"), None);
    let head = head_of_a_read(proxy, StoreArgs { store_proxy, ..args }).await;
    assert_eq!(head[0], format!("CONNECT 127.0.0.1:{store_port} HTTP/1.1"));
}

/// Passes requests on to `store`. While `is_damaging`, it flips a bit of every 0xff in them.
async fn relay(listener: TcpListener, store: String, is_damaging: Arc<AtomicBool>) {
    loop {
        let (mut from_client, mut to_client) = listener.accept().await.unwrap().0.into_split();
        let (mut from_store, mut to_store) = TcpStream::connect(&store).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_store, &mut to_client).await });
        let is_damaging = is_damaging.clone();
        tokio::spawn(async move {
            let mut bytes = Vec::new();
            while from_client.read_buf(&mut bytes).await? > 0 {
                for byte in bytes.iter_mut().filter(|byte| **byte == 0xff) {
                    *byte ^= u8::from(is_damaging.load(SeqCst));
                }
                to_store.write_all(&std::mem::take(&mut bytes)).await?;
            }
            std::io::Result::Ok(())
        });
    }
}

/// Like the conformance tests, this runs against `FORKLOG_TEST_STORE` if that is on loopback.
#[tokio::test]
async fn a_body_that_is_damaged_on_its_way_is_not_stored() {
    let dir = TempDir::new().unwrap();
    let stand_in = StandIn::start(&Args::in_dir(dir.path())).await.unwrap();
    let real = std::env::var("FORKLOG_TEST_STORE").ok().filter(|url| url.starts_with("http:"));
    let mut args = real.map_or(stand_in.store_args(), |url| StoreArgs::new(url, None));
    let endpoint = args.location().unwrap().endpoint.unwrap().replace("http://", "");
    let ((listener, port), is_damaging) = (listen().await, Arc::<AtomicBool>::default());
    args.store = args.store.replace(&endpoint, &format!("127.0.0.1:{port}"));
    args.store += &format!("/test-{:x}", rand::random::<u64>());
    tokio::spawn(relay(listener, endpoint, is_damaging.clone()));

    let store = args.open().unwrap();
    let (small, large) = (Condition::Absent, Condition::Always);
    for (len, condition) in [(46, &small), (4 << 20, &large), (47, &small), (5 << 20, &large)] {
        // The trial leaves the later writes with a single hash.
        if len == 47 {
            let trial = format!("{TRIAL_PREFIX}1/0{DAMAGE_TRIAL_SUFFIX}");
            store.put(&trial, "sound".into(), Condition::Absent).await.unwrap();
        }
        let (key, mut body) = (len.to_string(), vec![0; len]);
        body[len / 2] = 0xff;
        let put = || store.put(&key, body.clone().into(), condition.clone());
        is_damaging.store(true, SeqCst);
        assert_eq!(put().await.map_err(|error| error.kind), Err(ErrorKind::Unavailable));
        assert!(store.get(&key).await.unwrap().is_none());
        is_damaging.store(false, SeqCst);
        put().await.unwrap();
        assert!(store.get(&key).await.unwrap().unwrap().bytes == body);
    }
}

#[tokio::test]
async fn replaced_keys_are_used_and_a_broken_file_is_not() {
    let dir = TempDir::new().unwrap();
    let stand_in = StandIn::start(&Args::in_dir(dir.path())).await.unwrap();
    let (args, file) = (stand_in.store_args(), dir.path().join("keys"));
    Keys::generate().write(&file).unwrap();
    let store = StoreArgs { store_credentials: Some(file.clone()), ..args.clone() }.open().unwrap();
    assert_eq!(store.get("key").await.unwrap_err().kind, ErrorKind::Denied);

    std::fs::copy(args.store_credentials.unwrap(), &file).unwrap();
    let read = || async { store.get("key").await.map_err(|it| Error::unavailable(it.message)) };
    retry(Duration::from_secs(60), read).await.unwrap();

    std::fs::write(&file, "[default]\n").unwrap();
    tokio::time::sleep(Duration::from_millis(1100)).await;
    read().await.unwrap();
}

#[tokio::test]
async fn a_refusal_by_kms_for_too_many_requests_counts_as_throttling() {
    for (code, is_throttled) in [("KMS.ThrottlingException", true), ("KMS.Disabled", false)] {
        let ((listener, port), dir) = (listen().await, TempDir::new().unwrap());
        let keys = dir.path().join("keys");
        Keys::generate().write(&keys).unwrap();
        let store = StoreArgs::new(format!("http://127.0.0.1:{port}/lab"), Some(keys));
        let (store, progress) = (store.open().unwrap(), Progress::default());
        let refuse = async {
            let mut client = listener.accept().await.unwrap().0;
            client.read_u8().await.unwrap();
            let body = format!("<Error><Code>{code}</Code></Error>");
            let reply = format!("HTTP/1.1 400 \r\ncontent-length: {}\r\n\r\n{body}", body.len());
            client.write_all(reply.as_bytes()).await.unwrap();
            client
        };
        let (answer, _open) = tokio::join!(progress.watch(store.get("key")), refuse);
        assert!(answer.is_err_and(|it| it.is_retryable()));
        assert_eq!(progress.is_throttled(), is_throttled, "{code}");
    }
}
