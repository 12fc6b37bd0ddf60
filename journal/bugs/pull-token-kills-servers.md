# One odd token from a registry aborted every server

**Found by** the independent test of our own reports.

**How it showed.** A token that ended in a line break aborted the server, and the client's retries did the same to the others.

**Cause.** oci-client unwraps the header that it makes of a token, and a panic aborts a release build.

**Fix.** Checking our own token was the first idea, but the library also fetches tokens by itself. A pull is two kinds of GET, so they are now
made with reqwest, and the library only parses references. A token is trimmed, and refused if it still cannot be a header. Manifests' digests are checked here.
The challenge is now also taken from the reply that refuses, unless a redirect led there, and no error quotes a URL, which may be signed.
This also fixed [huge manifests](huge-manifest-kills-server.md) and [rate limits](pull-takes-429-for-invalid.md).

**Cost.** None that we know of.

**Test.** `test_no_token_from_a_registry_harms_a_server` in `python/tests/test_pull.py`.
