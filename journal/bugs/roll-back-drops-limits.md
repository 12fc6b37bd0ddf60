# `roll_back` gave a network to a child that had none

**Found by** the independent test of clients.

**How it showed.** After `spawn(parent, n, network="none")` and the README's `roll_back(n, forks.parent)`, the child had the parent's network, memory and cores.

**Cause.** The group of children kept its spawn's labels but not its limits. The one test rolled back to a child's own checkpoint, whose fork inherits them.

**Fix.** It keeps the limits too, and gives them to both ways of rolling back. Asking the cluster for the lost child's limits was the other
option, but the caller may have deleted that session.

**Cost.** None.

**Test.** `test_a_child_that_is_rolled_back_to_its_parent_keeps_the_limits_of_its_spawn` in `python/tests/test_limits.py`.
