# An agent turned its 0 into no score by removing `/logs`

**Found by** an independent test of outcomes.

**How it showed.** After `rm -rf /logs/*`, or with a file in place of `/logs/artifacts`, Harbor gave `reward_valid=false`. The second case even blamed forklog.

**Cause.** Under Docker those directories are mounts, which no agent can remove. The adapter made plain ones, once. A download of the file then met a directory on the trainer's machine, and any such error counted as a disturbance.

**Fix.** The first call after each phase of a trial makes them directories again, with their parents. A file that meets a directory is the task's own error.

An independent test then moved `/logs` to `/dev/shm` and left a link, which passed for a directory although no download could see it. A link that leads into `/dev`, `/proc` or `/sys` is now replaced too. Other links stay, since they work and may hold the agent's logs.

**What was rejected.** Real mounts would lie outside the session, so a download, which reads a saved position, would not see them.

**Test.** `test_an_agent_that_damages_its_logs_keeps_its_zero` in `scenarios/adapters/test_trials_stay_apart.py`.

**What that left.** A daemon that the agent leaves behind can remove the reward as the verifier writes it. It can under Docker too, by Harbor's source, since a mount protects only the directory and not its files. A directory named `reward.txt` also takes the score away, because Harbor's own `rm` fails, and so does a root agent that leaves `/logs/verifier` closed to a verifier that is not root. Both were run here, and a mount would stop neither `mkdir` nor `chmod`. All of these now get 0, through [a control run](../control-runs.md).

**Cost.** One more command after each phase.
