# A closed file kept its quota after a refusal

**Found by** the independent test of the core.

**How it showed.** A program filled the quota with a nameless file, got `EDQUOT`, closed the file and wrote elsewhere. 8 of 30 such writes were refused.

**Cause.** [A removed file is waited out only once](removed-file-keeps-its-quota.md), and the first refusal had used that wait.

**Fix.** The kernel's release of a file makes it one to wait for again.

**Test.** `test_closing_a_removed_file_makes_room_even_after_a_refusal` in `scenarios/mounts/test_quota_after_removal.py`.

**Cost.** A refusal takes a second again after each close of a removed file that stays open elsewhere.
