# The E2B front killed a paused sandbox

**Found by** a tester, who raced `set_timeout` and `connect` against `pause`.

**How it showed.** A paused sandbox was deleted at its old deadline, with its files.

**Cause.** One label held both the deadline and the note of a pause. A call that had read it before the pause wrote it back afterwards, without the note. The cluster cannot change a label on condition of its value.

**Fix.** Each label holds one fact, and is never written back from a read. A sandbox whose last lease was paused is never killed, whatever its labels say.

**Tests.** `test_a_paused_sandbox_outlives_its_deadline` in `scenarios/e2b/test_e2b_sandboxes.py`.
