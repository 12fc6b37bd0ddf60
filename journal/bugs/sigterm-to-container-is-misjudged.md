# A command could forge a stop, and a real one went untold while none ran

**Found by** a review of [the fix for an early SIGTERM](early-sigterm-reads-as-own-end.md).

**How it showed.** A command that set its supervisor's limit on pending signals to 0, and then signalled it, was `interrupted` in place of its own failure. And after SIGTERM from outside had killed an idle container's daemons, the next command was scored.

**Cause.** With no room for the record of a signal, the kernel reports it as sent by `kill` from process 0, as it does one from outside. And only supervisors looked.

**Fix.** Supervisors no longer look. The shim does, at each command's start and end, in the init's pending set. If SIGTERM is there it reads the real records with `PTRACE_PEEKSIGINFO`, where a lost one does not show. One from outside ends the container, as the death of its network does.

**Options that lost.** The shim's own SIGTERM cannot be forged, but would miss a signal to the container alone.

**What is left.** A SIGTERM from inside that is already pending in the init [hides a later one](signal-from-inside-hides-stop.md), and so does a machine that forbids all tracing.

**Test.** The last two tests of `scenarios/outcomes/test_stopped_units.py`.

**Cost.** Two reads of the init's status for each command.
