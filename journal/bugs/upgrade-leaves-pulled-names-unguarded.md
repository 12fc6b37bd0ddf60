# A name that was pulled before 0.6 is any token's to take

**Found by** the independent test of the operator's tools. It is open.

**How it shows.** One client pulls an image under 0.5, and the cluster is upgraded. Another client then imports its own files under that name. The import succeeds where it should be `denied`, and new sessions of the name have those files.

**Cause.** `check_name` in the ledger's `origins.rs` guards only names that have a `PulledName` row. Pulls have written that row since 0.6, and an upgrade makes none for older ones. By reading, pulling the image again under that name writes it.

**Not tried.** For a name with no row, the check could ask whether a pull made the base that has it.

**Test.** `scenarios/transfers/test_old_pulled_names.py` is an expected failure, on a store that the old program wrote.
