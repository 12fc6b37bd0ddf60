//! Which hash of its body a write carries, before and after the start-up trial.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use forklog_core::{Condition, DAMAGE_TRIAL_SUFFIX, ErrorKind, Result, Store, TRIAL_PREFIX};
use forklog_store::{Keys, StoreArgs};
use tempfile::TempDir;

const CRC: &str = "x-amz-checksum-crc64nvme";
const SHA: &str = "x-amz-content-sha256";
const MD5: &str = "content-md5";

/// A store that enforces only the hashes that it `checks`, and turns down each that it `rejects`. It also
/// tells which ones each write had. The trial's damaged body is all zeros, so it need compute none.
fn picky(
    checks: &[&'static str],
    rejects: &[&'static str],
) -> (Arc<dyn Store>, Receiver<Vec<&'static str>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/bucket", listener.local_addr().unwrap());
    let (checks, rejects, (tell, told)) = (checks.to_vec(), rejects.to_vec(), channel());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let lines = stream.by_ref().lines().map(|line| line.unwrap().to_lowercase());
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let value =
                |name: &str| head.iter().find_map(|it| it.strip_prefix(name)?.strip_prefix(": "));
            let mut body = vec![0; value("content-length").unwrap().parse().unwrap()];
            stream.read_exact(&mut body).unwrap();
            let mut sent = vec![CRC, SHA, MD5];
            sent.retain(|name| value(name).is_some_and(|it| it != "unsigned-payload"));
            let is_refused =
                sent.iter().any(|it| rejects.contains(it) || body[0] == 0 && checks.contains(it));
            _ = tell.send(sent);
            let (status, headers) =
                (if is_refused { 400 } else { 200 }, "etag: \"1\"\r\nconnection: close");
            write!(
                stream.get_mut(),
                "HTTP/1.1 {status} \r\n{headers}\r\ncontent-length: 0\r\n\r\n"
            )
            .unwrap();
        }
    });
    let dir = TempDir::new().unwrap();
    let keys = dir.path().join("keys");
    Keys::generate().write(&keys).unwrap();
    (StoreArgs::new(url, Some(keys)).open().unwrap(), told)
}

async fn trial(store: &dyn Store) -> Result<()> {
    let key = format!("{TRIAL_PREFIX}1/0{DAMAGE_TRIAL_SUFFIX}");
    store.put(&key, "sound".into(), Condition::Absent).await.map(drop)
}

#[tokio::test]
async fn after_the_trial_a_write_has_only_the_cheapest_hash_that_the_store_enforces() {
    for (checks, rejects, expected) in [
        (&[CRC, SHA, MD5][..], &[][..], CRC),
        (&[SHA, MD5], &[], SHA),
        (&[SHA, MD5], &[CRC], SHA),
        (&[MD5], &[], MD5),
    ] {
        let (store, told) = picky(checks, rejects);
        let hashes_sent = async || {
            store.put("key", "body".into(), Condition::Always).await.unwrap();
            told.try_iter().last().unwrap()
        };
        assert_eq!(hashes_sent().await, [SHA, MD5]);
        trial(&*store).await.unwrap();
        assert_eq!(hashes_sent().await, [expected]);
    }
}

#[tokio::test]
async fn a_store_that_enforces_no_hash_that_hosts_send_fails_the_trial() {
    for checks in [&[][..], &[CRC]] {
        let error = trial(&*picky(checks, &[]).0).await.unwrap_err();
        assert!(error.kind == ErrorKind::Invalid && error.message.contains("damaged"), "{error}");
    }
}
