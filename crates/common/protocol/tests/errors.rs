//! An error's code survives both encodings, and one from a later release does no harm.

use forklog_core::{Error, ErrorCode, Position};
use forklog_protocol::Wire;

#[test]
fn a_code_travels_with_the_other_details() {
    let refused = Error::refused("no").with_hint("reworded");
    let error = Error { position: Some(Position::default()), last_refusal: Some(3), ..refused };
    for wire in [Wire::Json, Wire::Binary] {
        let read: Error = wire.decode(&wire.encode(&error)).unwrap();
        assert!(read.is(ErrorCode::NotListening) && read.is_retryable());
        assert_eq!(read, error);
    }
}

#[test]
fn an_unknown_code_leaves_the_kind_and_the_message() {
    let later = br#"{"kind": "held", "message": "no", "hint": null, "code": "not_yet_invented"}"#;
    assert_eq!(Wire::Json.decode::<Error>(later), Ok(Error::held("no")));
}
