//! Postcard's encoding, in a buffer of just its size.
//!
//! A growing vector would copy a record's data again at each doubling. It would also keep up to twice its
//! length for as long as a cache or a tail holds the bytes, and their budgets count only the length.

use postcard::ser_flavors::Size;
use serde::Serialize;

/// `head` and then `value`, with `room` for that many more bytes.
pub fn encode_exactly(head: &[u8], value: &impl Serialize, room: usize) -> Vec<u8> {
    const KNOWN: &str = "what is stored has known lengths";
    let len: usize = postcard::serialize_with_flavor(value, Size::default()).expect(KNOWN);
    let mut bytes = Vec::with_capacity(head.len() + len + room);
    bytes.extend_from_slice(head);
    postcard::to_extend(value, bytes).expect(KNOWN)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    #[test]
    fn a_byte_after_a_large_value_does_not_double_the_buffer() {
        let value = (Bytes::from(vec![7; 10_000]), 1_u8);
        let bytes = encode_exactly(b"v", &value, 2);
        assert_eq!(bytes[1..], postcard::to_stdvec(&value).unwrap());
        assert_eq!((bytes[0], bytes.capacity()), (b'v', bytes.len() + 2));
    }
}
