# An odd reply to a bulk delete aborted every server

Found by the independent test of what other projects' users have reported. The store listed an error whose key
was empty.

## Cause

The S3 library looks for each error's key among those that it sent, and unwraps the result.

## Fix

The HTTP client under the library turns a reply that lists any error into a refusal, so the library never reads
one. One failed key already failed the whole delete.

## Test

`a_delete_fails_for_an_error_that_names_no_key_of_its_own` in `crates/store/tests/replies.rs`, and the first
test of `scenarios/test_odd_store_replies.py`.

## Cost

The error names the store's code, and no longer its message.
