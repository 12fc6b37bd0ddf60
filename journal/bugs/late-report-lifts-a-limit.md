# A late report let a team pass its limit

**Found by** the simulation: `trials_that_need_one_host_end_through_every_fault`, on seed 2 of `de5e972c`, and on no other of 44 seeds.

**How it showed.** A team with a limit of 6 had 9 leases, although all of its calls had waited.

**Cause.** A trace of that seed showed a server letting a fork of 5 in while it counted no leases in a peer's shard, which had 4. Another server had counted them
rightly 4 s before, no leader had changed, and the network was delivering late copies of calls. Servers' reports had no order but that
of their arrival. A late one replaces newer counts, and a report with no news is repeated only after 2 s. The late copy itself was not traced.

**Fix.** Each run of a server numbers its reports, and a receiver ignores one that is not the newest of that run.

That left a late report of a server's earlier run. A report now also has the revision of its sender's roster, which puts the runs in order. Our first idea was to take only the run that the receiver's roster lists, but a stale roster would then hide the new run's leases.

**Test.** `no_report_of_an_earlier_run_replaces_a_later_runs` checks the rule. No test sends a late report through a network on purpose.
