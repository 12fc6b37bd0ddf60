# STS was asked in the wrong partition, and with the store's authorities

**Found by** reading the code against AWS's documents. Nothing here has run against AWS.

**Cause.** The S3 library asks STS at `amazonaws.com` in every partition. It also shared the store's HTTP client, which trusts only `--store-ca` if that is given, and nobody if the store has no TLS. And a 400 with which KMS refuses too many requests did not count as throttling.

**Fix.** The region chooses the domain, as it does for the store. Roles have a client of their own, which trusts the system's authorities and the store's. The codes `KMS.ThrottlingException` and `ThrottlingException` count as a 503 does.

**Tests.** `scenarios/stores/test_web_identities.py`, and those of `identity/role.rs` and `tests/requests.rs` in `crates/common/store`.
