//! Pings travel between membership threads, whatever the other threads are doing.

use std::sync::{Arc, mpsc};

use forklog_core::descriptors::Shares;
use forklog_core::membership_thread;
use forklog_net::{Authority, ListenArgs, Listener, Role, Throttle, connect, routes};
use forklog_protocol::{Router, call};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

#[derive(Serialize, Deserialize)]
struct Ping;
call!(Ping => bool, "server/ping", Binary, Admin);

#[derive(Serialize, Deserialize)]
struct Work;
call!(Work => bool, "server/work", Binary, Admin);

#[tokio::test]
async fn a_server_whose_threads_are_all_busy_still_pings_and_answers_pings() {
    membership_thread::start();
    for certified_names in [Vec::new(), vec!["127.0.0.1".to_owned()]] {
        let dir = TempDir::new().unwrap();
        let (listen, credentials) = (([127, 0, 0, 1], 0).into(), dir.path().join("server"));
        let authority = Authority::open_or_create(&dir.path().join("authority")).unwrap();
        authority.issue(Role::Server, &certified_names, &credentials).unwrap();
        let listener =
            Listener::bind(&ListenArgs { listen, advertise: None, credentials }).unwrap();
        let (mut router, throttle) = (Router::default(), Throttle::default());
        router.on(async |Ping| Ok(membership_thread::is_current()));
        router.on(async |Work| Ok(membership_thread::is_current()));
        let (net, server) =
            (connect(listener.credentials(), &throttle), listener.address().clone());
        let routes = routes(Arc::new(router), listener.credentials(), &throttle);
        listener.serve_with_membership(routes, Shares::within(1024).unwrap());
        assert_eq!(net.call(&server, &Work).await, Ok(false));

        let (answer, answered) = mpsc::channel();
        membership_thread::spawn(async move {
            answer.send((net.call(&server, &Ping).await, net.call(&server, &Work).await)).unwrap();
        });
        // This blocks the only other thread.
        let (ping, work) = answered.recv().unwrap();
        assert_eq!(ping, Ok(true));
        assert_eq!(work.unwrap_err().message, "this connection is only for pings");
    }
}
