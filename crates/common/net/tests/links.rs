//! Real sockets on loopback: tokens, TLS, and replacing both under a running node.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use forklog_core::flow::Bandwidth;
use forklog_core::retry::retry;
use forklog_core::{Error, ErrorKind, Result};
use forklog_net::{
    Authority, Credentials, Grant, ListenArgs, Listener, Role, Throttle, connect, routes,
};
use forklog_protocol::{Address, Caller, Router, call};
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Serialize, Deserialize)]
struct Echo(String);
call!(Echo => String, "echo", Json, Write);

struct Node {
    dir: TempDir,
    authority: Authority,
    address: Address,
}

impl Node {
    fn start(names: &[String]) -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::open_or_create(&dir.path().join("authority")).unwrap();
        let credentials = dir.path().join("node");
        authority.issue(Role::Server, names, &credentials).unwrap();
        let listener = Listener::bind(&listen("127.0.0.1:0", credentials)).unwrap();
        let mut router = Router::default();
        router.on(async |Echo(text)| Ok(text));
        let routes = routes(Arc::new(router), listener.credentials(), &Throttle::default());
        let address = listener.address().clone();
        tokio::spawn(listener.serve(routes));
        Self { dir, authority, address }
    }

    fn reissue(&self, names: &[String]) {
        self.authority.issue(Role::Server, names, &self.dir.path().join("node")).unwrap();
    }

    fn token(&self, scope: Caller) -> String {
        self.authority.token(scope).unwrap()
    }

    async fn echo(&self, token: &str, text: &str) -> Result<String> {
        let credentials = Credentials::of_client(token, Some(&self.authority.ca_file()))?;
        connect(&credentials, &Throttle::default()).call(&self.address, &Echo(text.into())).await
    }

    /// Waits for the node to notice new credentials.
    async fn until(&self, token: &str, outcome: Result<(), ErrorKind>) {
        let settled = retry(TIMEOUT, || async {
            let answer = self.echo(token, "").await.map(drop).map_err(|error| error.kind);
            if answer == outcome { Ok(()) } else { Err(Error::unavailable(format!("{answer:?}"))) }
        });
        settled.await.unwrap();
    }
}

fn listen(address: &str, credentials: PathBuf) -> ListenArgs {
    ListenArgs { listen: address.parse().unwrap(), advertise: None, credentials }
}

#[tokio::test]
async fn only_a_current_token_of_the_right_scope_is_served() {
    let (node, stranger) = (Node::start(&[]), Node::start(&[]));
    assert_eq!(node.echo(&node.token(Caller::Client), "hi").await.unwrap(), "hi");
    let expired = Grant { lifetime: Some(Duration::ZERO), ..Caller::Client.into() };
    let expired = node.authority.token(expired).unwrap();
    let others = [Caller::ReadOnly, Caller::Host].map(|scope| node.token(scope));
    for token in ["", "x", &expired, &stranger.token(Caller::Admin), &others[0], &others[1]] {
        assert_eq!(node.echo(token, "hi").await.unwrap_err().kind, ErrorKind::Denied);
    }
}

#[tokio::test]
async fn a_token_past_its_rate_is_refused_and_holds_up_no_other() {
    let node = Node::start(&[]);
    let slow = Grant { rate: NonZeroU32::new(1), ..Caller::Client.into() };
    let [greedy, twin] = [slow; 2].map(|grant| node.authority.token(grant).unwrap());
    let answers = join_all((0..200).map(|_| node.echo(&greedy, ""))).await;
    let refusals: Vec<_> = answers.into_iter().filter_map(Result::err).collect();
    assert!((1..=190).contains(&refusals.len()), "{refusals:?}");
    assert!(refusals.iter().all(Error::is_retryable));
    assert!(refusals.iter().any(|it| it.message == "the token is past its rate of 1 a second"));

    assert!(join_all((0..10).map(|_| node.echo(&twin, ""))).await.iter().all(Result::is_ok));
    node.until(&greedy, Ok(())).await;
    for scope in [Caller::Host, Caller::Admin] {
        assert!(node.authority.token(Grant { scope, ..slow }).is_err());
    }
}

#[tokio::test]
async fn a_token_is_taken_as_editors_save_it() {
    let node = Node::start(&[]);
    let saved = format!("\u{feff}{}\r\n", node.token(Caller::Client));
    assert_eq!(node.echo(&saved, "hi").await.unwrap(), "hi");
    assert_eq!(node.echo("\n", "hi").await.unwrap_err().message, "the token is empty");
}

#[tokio::test]
async fn token_keys_rotate_under_a_running_node() {
    let node = Node::start(&[]);
    let old = node.token(Caller::Client);
    node.authority.rotate_token_key().unwrap();
    node.reissue(&[]);
    let new = node.token(Caller::Client);
    node.until(&new, Ok(())).await;
    assert!(node.echo(&old, "").await.is_ok());

    node.authority.retire_token_keys().unwrap();
    node.reissue(&[]);
    node.until(&old, Err(ErrorKind::Denied)).await;
    assert!(node.echo(&new, "").await.is_ok());
}

#[tokio::test]
async fn a_certificate_is_checked_and_can_be_replaced() {
    let node = Node::start(&["another-name".into()]);
    let token = node.token(Caller::Client);
    assert!(node.echo(&token, "").await.unwrap_err().message.contains("certificate"));
    node.reissue(&["127.0.0.1".into()]);
    node.until(&token, Ok(())).await;
}

#[tokio::test]
async fn an_open_connection_ends_with_the_trust_in_its_authority() {
    let [node, other] = [(); 2].map(|()| Node::start(&["127.0.0.1".into()]));
    let dir = node.dir.path().join("caller");
    node.authority.issue(Role::Server, &[], &dir).unwrap();
    std::fs::write(dir.join("host-token"), node.token(Caller::Client)).unwrap();
    let net = connect(&Credentials::of_node(&dir).unwrap(), &Throttle::default());
    let echo = async || net.call(&node.address, &Echo(String::new())).await;
    echo().await.unwrap();

    std::fs::rename(other.authority.ca_file(), dir.join("ca.pem")).unwrap();
    let refused = || async { echo().await.err().ok_or(Error::unavailable("it is still trusted")) };
    let refusal = retry(TIMEOUT, refused).await.unwrap();
    assert!(refusal.message.contains("certificate"), "{refusal}");
}

#[tokio::test]
async fn nothing_listens_in_the_clear_beyond_loopback() {
    let node = Node::start(&[]);
    let refusal = Listener::bind(&listen("0.0.0.0:0", node.dir.path().join("node"))).err().unwrap();
    assert_eq!(refusal.message, "listening on 0.0.0.0:0 needs a certificate");
}

#[tokio::test]
async fn an_oversized_request_is_refused() {
    let node = Node::start(&[]);
    let refusal = node.echo(&node.token(Caller::Client), &"x".repeat(2 << 20)).await.unwrap_err();
    assert_eq!(refusal.message, "the request is larger than 1048576 bytes");
}

#[tokio::test]
async fn a_silent_node_is_given_up_on() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = Address(format!("http://{}", silent.local_addr().unwrap()).into());
    let net = connect(&Credentials::of_client("x", None).unwrap(), &Throttle::default());
    assert!(net.call(&address, &Echo(String::new())).await.unwrap_err().is_retryable());
}

/// A ping waits behind the megabyte for longer than a silent node is given.
#[tokio::test]
async fn a_call_behind_a_slow_link_is_not_given_up_on() {
    let node = Node::start(&[]);
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let proxy = socket.listen(1).unwrap();
    let address = Address(format!("http://{}", proxy.local_addr().unwrap()).into());
    let far = TcpStream::connect(node.address.0.trim_start_matches("http://")).await.unwrap();
    tokio::spawn(async move {
        let (mut from_client, mut to_client) = proxy.accept().await?.0.into_split();
        let (mut from_node, mut to_node) = far.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_node, &mut to_client).await });
        let (link, mut piece) = (Bandwidth::new(150e3), [0; 8 << 10]);
        while let len @ 1.. = from_client.read(&mut piece).await? {
            link.carry(len as u64).await;
            to_node.write_all(&piece[..len]).await?;
        }
        std::io::Result::Ok(())
    });
    let credentials = Credentials::of_client(&node.token(Caller::Client), None).unwrap();
    let (net, text) = (connect(&credentials, &Throttle::default()), "a".repeat(1_000_000));
    assert!(net.call(&address, &Echo(text.clone())).await.unwrap() == text);
}
