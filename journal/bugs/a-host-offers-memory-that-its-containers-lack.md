# A host offers memory that its containers cannot have

**Found by** the tester of [the cgroup that brought it](../containers-commons.md).

**How it showed.** On a host of 1,200 MiB, a lone container with a limit of 1,000 MiB was `interrupted` at 930. One that went over its limit was too, where release 0.8 gives `out_of_memory`.

**Cause,** by reading. `OfferArgs::offer` still offers all of the machine's memory, while `commons::limit` gives the containers less.

**Fix.** The offer of memory and of processes comes from the commons' own formula, as the host starts, and caps its flags too. A sixteenth is held back, since spare containers are in the commons as well, and a container whose limit equalled theirs would meet the shared one first. That size is a choice, and was not measured.

**Tests.** Those of `scenarios/commands/test_offered_memory.py`.

**Cost.** A host with less than 5.7 GiB takes no session of 4 GiB. A cap that is lowered under a running host changes its offer only at its next start.
