# Under gVisor, a container that starts on a full host hangs or fails as `internal`

**Found by** a tester of 0.9.

**How it showed.** On a host with 800 process ids, 30 leases each ran `true` at once. Four exited 0, six were `interrupted`, 14 were `internal`, and six hung, even once all the others were paused.

**Cause,** from the code and `ps`. gVisor starts its threads among the containers' ids, so a refusal kills part of it, and `runsc run` sleeps for ever. `Launcher::run` waits for it with no bound, and later commands queue behind that. Nobody reads the new cgroup's count of refusals when a start fails.

**Open.** The host could watch that count during a start, end the runtime at a refusal, and answer `interrupted`.

**Test.** `test_a_start_on_a_full_host_is_interrupted` is an expected failure.
