# A late `drain --undo` reopened a drained host

**Found by** the review of the design.

**How it showed.** The first copy of an undo was held up, and its repeat succeeded. The host was drained again, the first copy arrived, and the host took new sessions.

**Cause.** The request was a bare flag, so a host could not tell a copy from a new request.

**Fix.** Clients number the copies of `cluster/drain`, and the host carries out only the first of each series. It remembers 1,024 of each kind apart, since `drain --wait` sends five requests a second, and it hands them over in an upgrade.

**Test.** `a_late_undo_ends_no_later_drain_even_after_an_upgrade` in `crates/hosting/host/tests/host/leases.rs`, and `test_a_late_copy_of_an_undo_ends_no_later_drain` in `scenarios/nodes/test_mistaken_identities.py`.

**Cost.** At most 16 KiB in a host. A restart forgets them, as it does the draining.
