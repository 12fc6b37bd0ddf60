# A failed renewal cut a node off from the store while its keys still worked

**Found by** reading the S3 library, and shown with a mock of a container's agent on loopback.

**How it showed.** In the last five minutes of a role's keys, every request first asked the agent for new ones, and failed if the
agent did. The error blamed the store.

**Cause.** The library renews in the path of a request, and does not fall back on its cache. Its error also had the agent's status
in the place of the store's. By reading, a 409 or 412 from the agent would thus have passed for a conditional write that had lost.

**Fix.** `crates/common/store/src/identity/role.rs` uses the library only to ask for keys. It keeps them until 10 s before they
expire, and renews them in one background task, at most every 5 s. With no usable keys, requests share one renewal, and its error
names the role and carries no status.

**What was rejected.** The library does not tell when keys expire. Without that, a wrapper could only keep the last keys for ever,
and an idle node would send expired ones and be denied. So the expiry is read from the service's reply as it passes through our
HTTP client. It is kept by the wall clock, since the library's clock stops while a machine is suspended.

**Tests.** `crates/common/store/src/identity/tests.rs`. No real cloud's service has been tried.
