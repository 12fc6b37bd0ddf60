# A server passes its memory in a long outage (open)

**Found by** `bench recovery`, where a server [peaked at 4,115 MiB](../bad-day.md) and the manual allows 3,584.

**What was measured.** We ran the outage with a twentieth of the load, and sampled both servers' anonymous memory every 10 s. It rose for the first 20 s, by when most sessions have a save waiting, and then stayed level. So nothing piles up with time. The peak came as the store returned.

**What was tried.** The future of each call to a leader took three times the size of its handler's, 11 to 35 KB in the seven calls that we printed, even on a server that only passed it on. The handler's is now boxed.

| MiB of a server, in one run each | in the outage | the peak |
|---|---|---|
| before, on the busier machine | 319 to 385 | 523 |
| boxed | 294 to 326 | 499 |

That is too little to call it fixed, and the full load was not run with it.

**What is left to try.** Calls that another server passes on are bounded in number, but their bytes are not, as those of direct saves are. What the return of the store allocates was not looked at.

**Test.** None, since only the full load passes the limit.
