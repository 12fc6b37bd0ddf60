# A pull did not log in again after a 403

**Found by** the independent review of the [new registry client](pull-token-kills-servers.md), which caused it. No release had it.

**How it showed.** A registry answered an expired token with 403. The pull ended as `denied`.

**Cause.** The new client logged in again only on 401.

**Fix.** A 403 from the registry itself also gets one fresh login.

**Test.** `scenarios/transfers/test_registry_logins.py`.

**Cost.** A true refusal takes three more requests.
