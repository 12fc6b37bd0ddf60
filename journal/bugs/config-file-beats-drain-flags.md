# A setting in the file beat the flags that exclude it

**Found by** the independent test of operators' tools.

**How it showed.** With `pause = true` under `[cluster.drain]`, `drain --undo` and `drain --wait` paused every session of the host.

**Cause.** Settings become defaults, and the parser lets a default pass beside a flag that conflicts with it.

**Fix.** For every command, a setting is left out if a flag or a variable that conflicts with it is given.

**Test.** `test_a_drain_flag_beats_the_configuration_file` in `scenarios/nodes/test_remembered_settings.py`.

**Cost.** A command with a configuration file parses its line twice.
