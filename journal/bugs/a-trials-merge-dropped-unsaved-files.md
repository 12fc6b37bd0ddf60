# A trial's merge dropped files that no session saves

**Found by** a tester of 0.8.

**How it showed.** `merge` answered `applied` without a fork's `/etc/hosts`. `merge`, `fork` and `restore` dropped `/dev/shm` and `/etc/resolv.conf`.

**Cause.** The merge went on with its own copy of the first, and nobody read `left_behind.files`.

**Fix.** A checkpoint has each text that `/etc/hosts` has had in its line. The side whose list extends the other's wins, and two changes are refused. A fork notes its text as it stops. Other places are refused like live processes, unless the entrypoint had written there by the end of its start.

**On the way.** A comparison with the text at the fork is not enough: a fork of a fork would lose its parent's line.

**Test.** `test_a_merge_takes_the_one_hosts_file_that_has_changed`, `test_an_unsaved_place_is_lost_only_with_consent`.

**Cost.** A survey and a command for each fork that is stopped or merged. A survey names places and not files, so an agent's file in `/dev/shm` is still dropped if the entrypoint uses that too.
