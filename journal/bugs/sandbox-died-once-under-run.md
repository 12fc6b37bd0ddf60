# A sandbox died under `run`, killed by another test's clean-up

**Found by** the comparison of merges with git, at seed 19 of `d0916fa`, while other tests ran on the machine.

**How it showed.** `run` exited 125 part way through a script, with "the sandbox or its network was killed under the command".

**Cause.** The scenarios' janitor, and not forklog. At a scene's end it killed every process group that the scene had ever started, unless a later process had the leader's id. A sandbox's init lives in a group whose leader has exited. If that leader had been given the id of one of the scene's finished commands, the group passed for the scene's own. The machine has only 32,768 ids, which come round in seconds under load. Forcing the reuse gives the same message. The first run left no record that could prove it was this.

**Fix.** The janitor makes each group the owner of a file as it hears of it. The kernel then refers to the group itself, and says when that is empty, whoever has its id by then.

**Test.** `test_a_scene_ends_no_later_group_that_has_the_id_of_its_own` in `scenarios/test_harness.py`, which sets the next id in a PID namespace of its own.

**Cost.** A descriptor for each live group.

**Wrong guesses.** The network's helper: the scripts send no packet, and 1,200 commands that each woke it showed nothing. A parent-death signal: the init has none. It did not repeat in nine more runs with no scenarios beside them. A pidfd can signal a group only since Linux 6.9.
