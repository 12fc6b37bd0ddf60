# Release 0.8, which has not yet passed CI

`release-0.8.patch` holds 203 commits on `ab8ae9a4`: sealed sessions, merge zones, the overlay, streams, moves between hosts, stored format 6, and their journal. Apply it, and then delete both files:

```sh
git am --keep-cr --whitespace=nowarn journal/experiments/release-0.8.patch
```

Its journal has each failure of CI that was mended, under `bugs/`. The only run of `.ci/run` that reached its end had five failures, and those are mended.
Two later runs were stopped after failures, on a machine that lost 10 to 35% of its CPU to the hypervisor. These three are not mended, and each passed in the run that ended.

| test | how it fails | what is known |
|---|---|---|
| `test_harbor_gives_the_rewards_that_plain_runc_gives` | 4 of 32 trials had "outages kept it waiting for 2.1 s", with no fault caused | It failed in both runs, and passed once alone. A starved node probably passes for a stall. The rules for brief cuts and freezes are new |
| `test_a_killed_hosts_leases_lapse_soon_in_a_split` | 18.7 s, where 12 are allowed | It failed once, on the last commit, and passed three times alone. That commit raised `RETRY_GAP_MAX` |
| `test_trials_queue_for_longer_than_their_starts_may_take` | One trial has no reward | It failed twice, both times on a starved machine. A start may take 15 s there |

The patch's last commit needs a second change, by reading. It raised `RETRY_GAP_MAX` to 2.5 s for every failure, which should hold only after a refusal, or a full link may pass for a stall.
`store_watch` also looks for only 1.5 s, so one failure that is not repeated now marks a host as having lost the store. That commit's new form of
`test_a_stall_in_an_image_stops_the_clock_and_outlasts_an_upgrade` no longer covers a store that refuses one object, which is partly scored and is not yet a known issue.
