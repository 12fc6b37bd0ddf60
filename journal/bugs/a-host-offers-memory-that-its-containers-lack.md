# A host offers memory that its containers cannot have

**Found by** the tester of [the cgroup that brought it](../containers-commons.md).

**How it showed.** On a host of 1,200 MiB, a lone container with a limit of 1,000 MiB was `interrupted` at 930. One that went over its limit was too, where release 0.8 gives `out_of_memory`.

**Cause,** by reading. `OfferArgs::offer` still offers all of the machine's memory, while `commons::limit` gives the containers less.

**Open.** No fix has been tried. The offer could use the same formula.

**Test.** `test_a_lone_container_is_blamed_for_passing_its_limit` is an expected failure.
