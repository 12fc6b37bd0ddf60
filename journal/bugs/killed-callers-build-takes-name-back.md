# A killed caller's build took the name from a later build

**Found by** the independent test of builds.

**How it showed.** A build was killed in a slow step, and a mended one succeeded. Seconds later the name led to the old files.

**Cause.** Whichever build ended last got the name.

**Fix.** A build's first commit gives it an order, and the commit that names it compares that with the order of the name's last build. An overtaken build still succeeds, as if it had ended first. A killed caller's build also gives no name at all, as [a denied one](denied-build-takes-name.md) does not.

**What was rejected.** An order in memory, as pulls have. A build that starts again on another leader would count as the later one.

**Test.** `test_a_build_takes_no_name_from_one_that_began_later` in `scenarios/builds/test_names.py`.

**Cost.** None.
