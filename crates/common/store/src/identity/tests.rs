//! Every service here is a mock on loopback, and that includes the machine's metadata service.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::time::SystemTime;

use chrono::{DateTime, Utc};
use forklog_core::ErrorKind;
use tempfile::NamedTempFile;

use super::*;
use crate::http::{Refusal, causes};

const AGENT_URI: &str = "AWS_CONTAINER_CREDENTIALS_FULL_URI";
const AGENT_TOKEN_FILE: &str = "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE";

/// Answers each request with the status and the body that `reply` gives for its first line.
fn serve(mut reply: impl FnMut(&str) -> (u16, String) + Send + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let (status, body) = reply(&head[0]);
            let headers = format!("connection: close\r\ncontent-length: {}", body.len());
            let _ = write!(stream, "HTTP/1.1 {status} \r\n{headers}\r\n\r\n{body}");
        }
    });
    url
}

fn in_seconds(seconds: u64) -> String {
    DateTime::<Utc>::from(SystemTime::now() + Duration::from_secs(seconds)).to_rfc3339()
}

fn keys(id: &str, seconds: u64) -> (u16, String) {
    let keys = serde_json::json!({
        "AccessKeyId": id, "SecretAccessKey": "s", "Token": "t", "Expiration": in_seconds(seconds),
    });
    (200, keys.to_string())
}

fn cloud_identity(variables: &[(&str, &str)]) -> Result<AwsCredentialProvider> {
    let machine = serve(|request| match request.contains("/the-role ") {
        true => keys("machine", 3600),
        false => (200, "the-role".into()),
    });
    let mut all = HashMap::from([("AWS_METADATA_ENDPOINT", &*machine)]);
    all.extend(variables.iter().copied());
    open(true, |name| all.get(name).map(|value| value.to_string()))
}

fn open(
    store_cloud_identity: bool,
    variable: impl Fn(&str) -> Option<String>,
) -> Result<AwsCredentialProvider> {
    let args = StoreArgs { store_cloud_identity, ..StoreArgs::new("http://localhost/lab", None) };
    credentials(&args, variable)
}

/// A container's role, whose agent answers its requests by their numbers.
fn container(
    mut reply: impl FnMut(usize) -> (u16, String) + Send + 'static,
) -> (AwsCredentialProvider, Arc<AtomicUsize>, NamedTempFile) {
    let (asked, token) = (Arc::new(AtomicUsize::new(0)), NamedTempFile::new().unwrap());
    let count = asked.clone();
    let agent = serve(move |_| reply(count.fetch_add(1, SeqCst)));
    let variables = [(AGENT_URI, &*agent), (AGENT_TOKEN_FILE, token.path().to_str().unwrap())];
    (cloud_identity(&variables).unwrap(), asked, token)
}

async fn key_id(source: &AwsCredentialProvider) -> String {
    source.get_credential().await.unwrap().key_id.clone()
}

async fn let_others_run() {
    tokio::time::sleep(Duration::from_millis(10)).await;
}

#[test]
fn no_keys_is_an_error() {
    assert_eq!(open(false, |_| None).unwrap_err().message, "no credentials for the store");
}

#[test]
fn half_of_an_identity_is_refused() {
    for given in [
        "AWS_ACCESS_KEY_ID",
        "AWS_SECRET_ACCESS_KEY",
        "AWS_ROLE_ARN",
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        "AWS_CONTAINER_AUTHORIZATION_TOKEN",
        AGENT_URI,
        AGENT_TOKEN_FILE,
    ] {
        let error = cloud_identity(&[(given, "http://127.0.0.1:1")]).unwrap_err();
        assert!(error.kind == ErrorKind::Invalid && error.message.contains(given), "{error}");
    }
}

#[tokio::test]
async fn the_machines_role_serves_when_no_other_is_named() {
    let ignored = [("AWS_ROLE_ARN", ""), ("AWS_PROXY_URL", "http://127.0.0.1:1")];
    assert_eq!(key_id(&cloud_identity(&ignored).unwrap()).await, "machine");
}

#[tokio::test]
async fn a_web_identity_is_exchanged_for_keys() {
    let sts = serve(|_| {
        let keys = "<AccessKeyId>web</AccessKeyId><SecretAccessKey>s</SecretAccessKey>";
        let rest = format!("<SessionToken>t</SessionToken><Expiration>{}", in_seconds(3600));
        let all = format!("<Credentials>{keys}{rest}</Expiration></Credentials>");
        let result = "AssumeRoleWithWebIdentityResult";
        (200, format!("<Response><{result}>{all}</{result}></Response>"))
    });
    let token = NamedTempFile::new().unwrap();
    let source = cloud_identity(&[
        ("AWS_ENDPOINT_URL_STS", &sts),
        ("AWS_ROLE_ARN", "arn"),
        ("AWS_WEB_IDENTITY_TOKEN_FILE", token.path().to_str().unwrap()),
    ]);
    assert_eq!(key_id(&source.unwrap()).await, "web");
}

#[tokio::test]
async fn keys_serve_while_their_renewal_hangs_and_fails_and_are_then_replaced() {
    let (release, released) = mpsc::channel();
    let (source, asked, _token) = container(move |number| match number {
        0 => keys("old", 290),
        1 => released.recv().map(|()| (503, String::new())).unwrap(),
        _ => keys("new", 3600),
    });
    while asked.load(SeqCst) < 2 {
        assert_eq!(key_id(&source).await, "old");
        let_others_run().await;
    }
    assert_eq!(key_id(&source).await, "old");
    release.send(()).unwrap();
    while key_id(&source).await == "old" {
        let_others_run().await;
    }
    assert_eq!((&*key_id(&source).await, asked.load(SeqCst)), ("new", 3));
}

#[tokio::test]
async fn expired_keys_give_an_error_that_blames_the_role_and_not_the_store() {
    // From the store, this status would say that a conditional write had lost.
    let (source, ..) = &container(|number| match number {
        0 => keys("old", 0),
        _ => (412, String::new()),
    });
    let error = loop {
        match source.get_credential().await {
            Ok(_) => let_others_run().await,
            Err(error) => break error,
        }
    };
    assert!(Refusal::behind(&error).is_none());
    let NoKeys(cause) = causes(&error).find_map(|cause| cause.downcast_ref()).unwrap();
    assert!(cause.is_retryable() && cause.message.contains("role"), "{cause}");
}
