//! What one node sends to another: which token, in which version, and on which connection.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use axum::extract::{ConnectInfo, Request};
use axum::response::IntoResponse;
use forklog_core::{Error, ErrorKind, FamilyId, ShardId};
use forklog_net::{Authority, Credentials, Refusal, Role, Throttle, authenticate, connect, routes};
use forklog_protocol::api::ClusterStatus;
use forklog_protocol::version::{NODE_VERSION, UPGRADE_STEPS};
use forklog_protocol::{Address, Caller, Net, Referral, Router, Servers, call};
use hyper::service::Service;
use hyper_util::service::TowerToHyperService;
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::net::TcpListener;

#[derive(Serialize, Deserialize)]
struct Append;
call!(Append => (), "host/append", Binary, Host);

#[derive(Serialize, Deserialize)]
struct Forward;
call!(Forward => (), "server/forward", Binary, Admin);

struct Cluster(TempDir, Authority);

impl Cluster {
    fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let authority = Authority::open_or_create(&dir.path().join("authority")).unwrap();
        authority.issue(Role::Server, &[], &dir.path().join("server")).unwrap();
        authority.issue(Role::Host, &[], &dir.path().join("host")).unwrap();
        Self(dir, authority)
    }

    fn credentials(&self, node: &str) -> Credentials {
        Credentials::of_node(&self.0.path().join(node)).unwrap()
    }

    fn net(&self, node: &str) -> Net {
        connect(&self.credentials(node), &Throttle::default())
    }
}

async fn serve(routes: axum::Router) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address(format!("http://{}", listener.local_addr().unwrap()).into());
    let service = routes.into_make_service_with_connect_info::<SocketAddr>();
    tokio::spawn(axum::serve(listener, service).into_future());
    address
}

#[tokio::test]
async fn an_admin_token_goes_only_with_calls_between_servers() {
    let cluster = Cluster::new();
    let credentials = cluster.credentials("host");
    let tell_scope = async move |request: Request| {
        format!("{:?}", authenticate(&credentials, request.headers()).unwrap())
    };
    let spy = serve(axum::Router::new().fallback(tell_scope)).await;
    for (node, name, scope) in [
        ("server", "server/forward", "Admin"),
        ("server", "mount/open", "Host"),
        ("server", "cache/get", "Host"),
        ("server", "some/later-call", "Host"),
        ("host", "host/append", "Host"),
        ("host", "cache/get", "Host"),
    ] {
        let seen = cluster.net(node).0.send(&spy, name, Default::default()).await.unwrap();
        assert_eq!(seen, scope, "{name} from a {node}");
    }
}

#[tokio::test]
async fn a_node_with_only_an_admin_token_does_not_start() {
    let cluster = Cluster::new();
    let dir = cluster.0.path().join("server");
    std::fs::remove_file(dir.join("host-token")).unwrap();
    let refusal = Credentials::of_node(&dir).err().unwrap();
    assert!(refusal.message.contains("admin token to hosts"), "{refusal}");
    assert!(Credentials::of_client(&cluster.1.token(Caller::Admin).unwrap(), None).is_ok());
}

#[tokio::test]
async fn credentials_that_are_half_copied_are_not_taken() {
    let cluster = Cluster::new();
    let dir = cluster.0.path().join("host");
    let credentials = cluster.credentials("host");
    let mut router = Router::default();
    router.on(async |Append| Ok(()));
    let node = serve(routes(Arc::new(router), &credentials, &Throttle::default())).await;
    let net = connect(&credentials, &Throttle::default());
    for (file, text) in [("token", None), ("token-keys", Some(""))] {
        let (path, aside) = (dir.join(file), dir.join("aside"));
        std::fs::rename(&path, &aside).unwrap();
        text.inspect(|text| std::fs::write(&path, text).unwrap());
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(2)).await;
        tokio::time::resume();
        assert_eq!(net.call(&node, &Append).await, Ok(()), "{file}");
        std::fs::rename(aside, path).unwrap();
    }
}

#[tokio::test]
async fn an_address_that_a_node_cannot_use_is_no_answer_to_its_call() {
    let cluster = Cluster::new();
    let client = connect(&Credentials::of_client("x", None).unwrap(), &Throttle::default());
    // The host has no certificate with which to check the second.
    for address in ["127.0.0.1:1", "https://127.0.0.1:1"].map(|url| Address(url.into())) {
        let refusal = cluster.net("host").call(&address, &Append).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Unavailable, "{refusal}");
        assert_eq!(client.call(&address, &Append).await.unwrap_err().kind, ErrorKind::Invalid);
    }
}

#[tokio::test]
async fn a_call_of_an_older_version_between_nodes_is_refused_unread() {
    let cluster = Cluster::new();
    let mut router = Router::default();
    router.on(async |Append| Ok(())).on(async |Forward| Ok(()));
    let current = routes(Arc::new(router), &cluster.credentials("server"), &Throttle::default());
    let node = serve(current.clone()).await;
    // The calls that pass through this arrive as an old node would send them.
    let in_version = |version: u8| {
        let current = current.clone();
        serve(axum::Router::new().fallback(async move |mut request: Request| {
            let name = request.uri().path().splitn(3, '/').nth(2).unwrap();
            *request.uri_mut() = format!("/v{version}/{name}").parse().unwrap();
            TowerToHyperService::new(current).call(request).await
        }))
    };
    let (host, server) = (cluster.net("host"), cluster.net("server"));
    assert_eq!(host.call(&node, &Append).await, Ok(()));
    for version in 1..NODE_VERSION {
        let as_old_node = in_version(version).await;
        let refusal = host.call(&as_old_node, &Append).await.unwrap_err();
        assert_eq!(refusal.kind, ErrorKind::Unavailable);
        assert!(refusal.message.contains("an older forklog"), "{refusal}");
        assert_eq!(refusal.hint.as_deref(), Some(UPGRADE_STEPS));
        assert!(server.call(&as_old_node, &Forward).await.unwrap_err().is_retryable());
    }
}

#[tokio::test]
async fn a_node_of_version_1_is_passed_over_and_does_nothing() {
    let old = axum::Router::new()
        .route("/v1/host/append", axum::routing::post(async || ()))
        .fallback(async || Refusal::from(Error::invalid("this node has no such call")));
    let (cluster, old) = (Cluster::new(), serve(old).await);
    let refusal = cluster.net("host").call(&old, &Append).await.unwrap_err();
    let version = format!("version {NODE_VERSION}");
    assert!(refusal.is_retryable() && refusal.message.contains(&version), "{refusal}");
}

#[tokio::test]
async fn an_idle_connection_is_not_used_again() {
    let tell_port = async |ConnectInfo(caller): ConnectInfo<SocketAddr>| {
        caller.port().to_string().into_response()
    };
    let node = serve(axum::Router::new().fallback(tell_port)).await;
    let net = connect(&Credentials::of_client("x", None).unwrap(), &Throttle::default());
    let port = async || net.0.send(&node, "echo", Default::default()).await.unwrap();
    let first = port().await;
    assert_eq!(port().await, first);

    tokio::time::pause();
    tokio::time::sleep(Duration::from_secs(239)).await;
    tokio::time::resume();
    assert_ne!(port().await, first);
}

#[derive(Serialize, Deserialize)]
struct Who;
call!(Who => String, "who", Json, Read, |_call| [FamilyId { shard: ShardId(0), number: 1 }]);

#[tokio::test]
async fn a_client_follows_a_referral_to_an_address_of_its_own_whenever_that_answers() {
    let (cluster, is_cut_off) = (Cluster::new(), Arc::new(AtomicBool::new(false)));
    let serve_calls = |router| {
        serve(routes(Arc::new(router), &cluster.credentials("server"), &Throttle::default()))
    };
    let (mut router, cut) = (Router::default(), is_cut_off.clone());
    let (calls, trials) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicUsize::new(0)));
    let (is_cut, counted) = (is_cut_off.clone(), trials.clone());
    router.on(move |ClusterStatus {}| {
        counted.fetch_add(1, SeqCst);
        let refuse = if is_cut.load(SeqCst) { Error::unavailable } else { Error::denied };
        std::future::ready(Err(refuse("any definite answer will do")))
    });
    let counted = calls.clone();
    router.on(move |Who| {
        counted.fetch_add(1, SeqCst);
        let answer = (!cut.load(SeqCst)).then(|| "leader".to_owned());
        std::future::ready(answer.ok_or_else(|| Error::unavailable("it is cut off")))
    });
    let leader = serve_calls(router).await;
    let (mut router, referral) =
        (Router::default(), Referral { shard: ShardId(0), leader: leader.clone() });
    router.on(move |Who| {
        let referral = referral.clone();
        async move {
            referral.give();
            Ok("other".to_owned())
        }
    });
    let other = serve_calls(router).await;

    let token = cluster.1.token(Caller::Client).unwrap();
    let net = connect(&Credentials::of_client(&token, None).unwrap(), &Throttle::default());
    let who = async |servers: &Servers| servers.call(&Who, Duration::from_secs(60)).await.unwrap();
    let confined = Servers::new(net.clone(), vec![other.clone()]);
    assert_eq!([who(&confined).await, who(&confined).await], ["other", "other"]);

    let both = Servers::new(net, vec![other, leader]);
    assert_eq!([who(&both).await, who(&both).await], ["other", "leader"]);
    is_cut_off.store(true, SeqCst);
    assert_eq!(who(&both).await, "other");
    let sent_to_leader = calls.load(SeqCst);
    while trials.load(SeqCst) < 2 {
        assert_eq!(who(&both).await, "other");
        assert_eq!(calls.load(SeqCst), sent_to_leader);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    is_cut_off.store(false, SeqCst);
    while who(&both).await != "leader" {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test]
async fn a_client_that_finds_a_server_busy_holds_its_further_calls_back() {
    let (tell, mut arrived) = tokio::sync::mpsc::unbounded_channel();
    let answer = async move |body: String| {
        if body == "refuse" {
            let refusal = Refusal::from(Error::unavailable("too many"));
            return ([("forklog-busy", "1")], refusal).into_response();
        }
        tell.send(()).unwrap();
        std::future::pending().await
    };
    let server = serve(axum::Router::new().fallback(answer)).await;
    let net = Cluster::new().net("host");
    let call = |body: &'static str| net.0.send(&server, "show", body.into());
    let mut waiting = futures::stream::FuturesUnordered::from_iter((0..100).map(|_| call("wait")));
    let all_arrived = async {
        for _ in 0..100 {
            arrived.recv().await;
        }
    };
    tokio::select! {
        ended = futures::StreamExt::next(&mut waiting) => panic!("{ended:?}"),
        () = all_arrived => {}
    }
    call("refuse").await.unwrap_err();
    let held_back = call("wait").await.unwrap_err();
    assert!(held_back.is_retryable() && held_back.message.contains("calls at once"), "{held_back}");
    assert!(arrived.is_empty());
}

#[tokio::test]
async fn a_call_that_a_busy_leader_has_refused_goes_to_no_other_server() {
    let refuses = Arc::new(AtomicBool::new(true));
    let answer = async move || match refuses.swap(false, SeqCst) {
        true => {
            ([("forklog-busy", "1")], Refusal::from(Error::unavailable("too many"))).into_response()
        }
        false => "\"leader\"".into_response(),
    };
    let leader = serve(axum::Router::new().fallback(answer)).await;
    let other = serve(axum::Router::new().fallback("\"other\"")).await;
    let servers = Servers::new(Cluster::new().net("host"), vec![other, leader.clone()]);
    servers.learn_leader(&leader, &[ShardId(0)]);
    assert_eq!(servers.call(&Who, Duration::from_secs(60)).await.unwrap(), "leader");
}
