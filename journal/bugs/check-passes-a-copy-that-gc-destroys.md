# `check` passed a copy whose base `gc` then deleted

**Found by** the independent test of operators' tools.

**How it showed.** A live bucket was copied folder by folder, and a base was imported and used between `log/0/` and `log/1/`. The session was whole and `check` said `intact`. The first `gc` deleted the base's packs.

**Cause.** `check` asked only whether chunks could be read, and not whether anything kept them.

**Fix.** That copy's shard 0 has packs above its counter, and now [stays closed](backup-beside-gc-opens-empty.md). If the base was imported earlier and only pinned in between, no pack shows it. So `check` also asks, for each use of another family's data, whether the owner has the pin.

My first version passed such a copy. A session pins a proxy in its own shard, and it is the proxy's pin on the base that is missing. No listing has proxies, so `check` now follows pins to them.

**Test.** `test_check_finds_a_base_that_is_not_kept_for_its_session` in `scenarios/stores/test_restores.py`.

**Cost.** One call between servers for each pin.
