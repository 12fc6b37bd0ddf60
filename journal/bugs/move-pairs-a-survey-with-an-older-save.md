# A move pairs a fresh survey with an older checkpoint

**Found by** a review of moves against the history checker's rules, before any release had them.

**How it showed.** A background process wrote a file after the last save, and ended. When the host then died under a command, `carry_on` ran that command again from the checkpoint, without the file, and said nothing. And a host that died just after a `put` lost the workspace.

**Cause.** The client asked again what a save would leave behind, and judged the old checkpoint by the new answer. A `put` and its save were two tries.

**Fix.** A survey counts only for the save that it came with, and a `put` is saved before it returns.

**Tests.** `python/tests/test_move_rule.py` and `scenarios/clients/test_moves.py`.
