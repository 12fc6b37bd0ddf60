# An odd reply to a bulk delete aborted every server

Found by the independent test of what other projects' users have reported. The store listed an error whose key
was empty.

## Cause

The S3 library looks for each error's key among those that it sent, and unwraps the result.

## Fix

At first the HTTP client under the library turned a reply that listed any error into a refusal. That went when
[bulk deletes did](damaged-delete-removes-live-pack.md): the reply to a single delete lists no keys.

## Test

The first test of `scenarios/stores/test_odd_store_replies.py`, which gives that reply to either kind of delete.

## Cost

The error names the store's code, and no longer its message.
