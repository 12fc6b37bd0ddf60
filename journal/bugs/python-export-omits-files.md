# Python's `export` took a part of an archive for the whole

**Found by** the independent test of the clients as users have them.

**How it showed.** Behind nginx with its default settings, an export whose server was killed could succeed with files missing.

**Cause.** A proxy that speaks HTTP/1.0 to its server cannot tell a broken reply from a whole one. Python's `tarfile` takes an archive that stops between members, or in a header, for a whole one.

**Fix.** An attempt succeeds only if the archive's last member is followed by the end blocks, and is otherwise made again.

**Test.** `test_an_export_that_is_cut_short_is_made_again` in `scenarios/clients/test_python_transfers.py`.

**Cost.** The headers are read twice.
