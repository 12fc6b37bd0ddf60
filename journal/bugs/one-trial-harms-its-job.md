# Five faults of the adapters that reached beyond one trial

**Found by** trying real jobs as a new user would. Each has a test in `scenarios/adapters/test_trials_stay_apart.py`.

| how it showed | cause | fix |
|---|---|---|
| One task with no image ended the whole of `harbor run`. | Harbor checks a task in the environment's constructor, which runs outside the trial's handler for errors. Its own checks, such as for GPUs, do the same. | The constructor keeps the refusal, and `start` raises it. |
| Trials that were cancelled as they started left sessions behind. | Harbor cancels through asyncio, which an anyio shield does not stop, so the answer to `create` was lost. | `create` is a task of its own, and the clean-up waits for it and outlasts a second cancellation. |
| 560 samples ran out of descriptors at the usual limit of 1,024. | Each had a client, and so a pool of connections. | The trials on one event loop share a client. |
| A drained trial's error said to resume a session that was then deleted. | The server's hint reached the trial's record as it was. | The adapters replace that hint. |
| A task with a bare `sandbox="docker"` was refused. | No Compose file was taken for a mistake. | It gets the file that Inspect would give Docker. |

An independent test of those fixes found two gaps, which are closed:

- A task whose phases have different networks, such as a public verifier after an offline agent, still ended the job. Harbor refuses that halfway through the constructor, and again in the trial's own. A refused environment now tells Harbor that it can switch networks and is constructed again, which is safe because it never starts. Harbor also compares the networks of a task's steps by itself, and that was not tried.
- If a trial's `delete` failed, the shared client renewed its lease for the rest of the job, where a client of its own had closed. Renewals now stop before the `delete`.

**The cost of one client.** A client's retries count as outages of the trial that made the call, and that was a callback on the client. Giving each trial a view of one pool would have needed the pool split from the failover. A context variable, set around each of a trial's calls, was smaller. The retries of an entrypoint's reads are no longer counted, and the probe of the lease sees the same outage.
