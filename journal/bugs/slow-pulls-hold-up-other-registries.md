# Three slow pulls held up all others

**Found by** reading, after [the fix for exports](slow-pulls-stop-exports.md).

**How it showed.** A pull of one byte from a quick registry waited for three pulls from a slow one.

**Cause.** All registries shared three turns for layers, and eight for manifests.

**Fix.** Each registry has its own eight for manifests, and one for layers beside two that are shared.

**Test.** `test_slow_pulls_hold_up_none_from_another_registry` in `scenarios/overload/test_shared_turns.py`.

**Cost.** Each allowed registry can keep 96 MiB of the work budget. Pulls from one registry still wait for each other, three at a time.

**What is left** is a limit that Docker has too. Its daemon makes one `LayerDownloadManager` for all pulls, and `DefaultMaxConcurrentDownloads` is 3. That is from its source, and Docker was not run. `test_a_registry_has_three_downloads_at_once` in `scenarios/transfers/test_slow_pulls.py` shows ours.

**What failed.** One more turn was built, which a waiting pull could have once, for 5 s, before it joined the line. The expected failure passed, but a pull of 200 KB whose registry paused for 7 s lost its work and was still waiting after 30 s. It was dropped: it hides the test's case, fetches twice whatever takes longer, and leaves the bug. A whole fix must let a pull give back its 96 MiB in the middle of a layer, which was not tried.
