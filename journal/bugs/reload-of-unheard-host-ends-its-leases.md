# A reload ended the leases of a host that no server heard

**Found by** the independent test of the fixes to leases and saves.

**How it showed.** A host was cut off, and reloaded just before its first sign of life was due. A plain `delete` then took its sessions.

**Cause.** The successor started as if it had just been heard, and waited another 3 s.

**Fix.** It starts as unheard, and writes a sign unless every server has heard it within 0.25 s.

**Test.** `a_successor_that_no_server_hears_shows_at_once_that_it_is_alive` in `crates/hosting/host/tests/host/hand_over.rs`.

**Cost.** A reload may write one empty object.
