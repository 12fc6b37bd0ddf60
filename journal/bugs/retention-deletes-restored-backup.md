# Retention deleted the sessions of a restored backup

**Found by** the independent test of operators' tools.

**How it showed.** A server with the usual `--retention` started on a backup that was older than that. `check` said intact, and within seconds all four sessions were deleted from the backup itself.

**Cause.** A session's age was the clock's time since its last use, also while no server ran and nobody could have used it.

**Fix.** Each shard has a row with the time at which its leader last noted that it ran, and the spans in which none did. A new leader adds the span since the last note before it deletes anything, and a session's age leaves those spans out. A store without the row, as every earlier backup is, has no time that is known to count.

The first fix still counted the time in which a leader was frozen or had no store, as its independent test showed. A leader that has missed a note now adds that span too, and ages end at the last note.

**What was rejected.** Waiting one retention after each start needs no row, but a cluster that restarts weekly would never delete anything. Taking only long gaps for stops would count the short ones. Moving every session's `touched` forward writes them all, and changes what `show` says.

**Tests.** `retention_counts_only_the_time_in_which_a_server_ran` in `crates/control/server/tests/sessions/collecting.rs`, the test in `crates/control/ledger/src/uptime.rs`, and `scenarios/stores/test_retention_in_stalls.py`.

**Cost.** With `--retention`, one small commit for each shard every ten minutes, or every tenth of the retention if that is less. A change of leader loses up to that much of the count. After the upgrade, or after the flag is first given, nothing is deleted for one retention.
