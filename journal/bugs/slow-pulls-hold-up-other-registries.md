# Three slow pulls held up all others

**Found by** reading, after [the fix for exports](slow-pulls-stop-exports.md).

**How it showed.** A pull of one byte from a quick registry waited for three pulls from a slow one.

**Cause.** All registries shared three turns for layers, and eight for manifests.

**Fix.** Each registry has its own eight for manifests, and one for layers beside two that are shared.

**Test.** `test_slow_pulls_hold_up_none_from_another_registry` in `scenarios/test_shared_turns.py`.

**Cost.** Each allowed registry can keep 96 MiB of the work budget. Pulls from one registry still wait for each other, three at a time.

**What is left** has an expected failure, `test_slow_pulls_hold_up_none_from_their_registry` in `scenarios/test_slow_pulls.py`. No fix was tried for it.
