# Seven ways in which the E2B front told a failure wrongly, or not at all

**Found by** reading the Python SDK 2.68 and E2B's daemon beside the front. [Timeouts through E2B's SDK](../timeouts-through-e2b.md) has the design, and what remains.

| case | the SDK had raised | test in `scenarios/e2b/` |
|---|---|---|
| a frozen host, under a timeout of 0.5 s | `TimeoutException` | `test_a_frozen_host_passes_for_no_short_timeout` |
| a stall that kept the output gate shut, since the front's question about stalls waited there too | `TimeoutException` | in `test_e2b_gate.py` |
| a frozen host or store, in a file's read or write | `ReadTimeout` | `test_a_files_transfer_does_not_outwait_an_outage` |
| a host lost in mid-download | `SandboxNotRunningException`, a timeout | `test_a_download_that_a_lost_host_breaks_off_passes_for_no_timeout` |
| the only front was stopped | `SandboxUnreachableException`, a timeout | `test_a_front_that_is_stopped_tells_its_callers` |
| a stall between commands | nothing | `test_a_stall_between_commands_is_told_to_one_call_which_does_nothing`, `test_a_stall_is_not_forgotten_with_its_lease` |
| `commands.connect` after a front's loss | nothing, but it could repeat output | `test_connecting_repeats_no_output_that_a_lost_front_had_passed_on` |

**Connecting.** The front began at the last offset that a reader had confirmed, and a front can die between passing bytes on and confirming them. E2B's daemon, at commit `f804f7ed` of `e2b-dev/infra`, drops output while no stream is open, and gives a new stream only what comes later. So it misses output and never repeats any. The front now does just that, although it thereby gives up output that the host still has.

**One test changed.** `test_an_outage_passes_for_no_timeout_and_no_failure` expected the first command after a stall to run. It now expects that one to be refused, and the second to run.
