# An outage that only peers met timed a command out, and so did refused packs

**Found by** a review of outcomes.

**How it showed.** On eight hosts with the store down for 20 s, a read of 4 KiB was `timed_out` in 6 commands of 9. With a store that answered conditional writes with 409 for 10 s, an `fsync` of 200 KB was `timed_out` with nothing excused.

**Cause.** A host counted only failures of its own requests to the store. One that owns none of a file's blocks makes next to none. A refused write was an answer, and so was the read that then found no pack.

**Fix.** An idle command pays [a fixed price for waiting](../price-of-waiting.md), which needs no cause. Busy commands and the adapters still need one, so a wait for a block's owner and the check after a refused write are now watched as services of their own.

**Tests.** `an_outage_that_only_peers_meet_is_counted` in `crates/common/cache/tests/sharing.rs`, and `test_a_store_that_refuses_packs_as_conflicts_stops_the_clock` in `scenarios/outcomes/test_command_clocks.py`.
