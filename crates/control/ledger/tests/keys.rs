//! A key is stored with a hash of its request's encoding. If a request that version 1 could make
//! were encoded differently now, its retry after an upgrade would be refused as `key_reused`.
//!
//! So a field that a request gains must be left out of the encoding when it has its default.

use forklog_protocol::Call;
use forklog_protocol::api::{BeginImport, Create, Fork, Merge, Resume, Spawn};

fn is_encoded_as_before<C: Call>(name: &str, requests: &[&[u8]]) {
    assert_eq!(C::NAME, name);
    for request in requests {
        let again = C::WIRE.encode(&C::WIRE.decode::<C>(request).unwrap());
        assert_eq!(again.escape_ascii().to_string(), request.escape_ascii().to_string());
    }
}

#[test]
fn the_requests_of_version_1_keep_their_hashes() {
    is_encoded_as_before::<BeginImport>(
        "import/begin",
        &[b"\x03dir\x00\x00\x01k", b"\x03dir\x01\x04name\x01\x03old\x01k"],
    );
    is_encoded_as_before::<Create>("create", &[br#"{"base":"repo","labels":{"a":"b"},"key":"k"}"#]);
    is_encoded_as_before::<Resume>(
        "resume",
        &[
            br#"{"session":"s-0-1-1","host":null,"machine":"m","takeover":false,"owner":null,"key":"k"}"#,
            br#"{"session":"s-0-1-1","host":"h","machine":null,"takeover":true,"owner":{"uid":1,"gid":2},"key":"k"}"#,
        ],
    );
    is_encoded_as_before::<Fork>(
        "fork",
        &[br#"{"from":"s-0-1-1@3","count":2,"labels":{},"key":"k"}"#],
    );
    is_encoded_as_before::<Spawn>(
        "spawn",
        &[br#"{"from":"s-0-1-1","count":2,"hosts":[],"owner":null,"labels":{},"key":"k"}"#],
    );
    is_encoded_as_before::<Merge>(
        "merge",
        &[
            br#"{"from":"s-0-1-2","into":"s-0-1-1","policy":{"exclude":[],"keep_target":[],"take_source":[],"lines":false,"preset":null},"dry_run":false,"key":"k"}"#,
            br#"{"from":"s-0-1-2@saved","into":"s-0-1-1","policy":{"exclude":["a"],"keep_target":["b"],"take_source":["c"],"lines":true,"preset":"code"},"dry_run":true,"key":"k"}"#,
        ],
    );
}

#[test]
fn the_limits_of_version_5_keep_their_hashes() {
    is_encoded_as_before::<Create>(
        "create",
        &[br#"{"base":"repo","labels":{},"limits":{"cpus":0.5,"memory":null,"network":"none","runtime":null,"architecture":null},"key":"k"}"#],
    );
}
