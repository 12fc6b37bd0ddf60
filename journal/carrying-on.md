# Carrying on after a preemption

**The problem.** A drain saves every lease, and its trials are lost all the same, since no client moves a session by itself. A turn also takes two calls, and a roll-back several.

**Where it stands.** None of this is in the product. [carrying-on.patch](experiments/carrying-on.patch), against `7696895c`, adds `exec --sync`, `roll-back` as one call, drains that wait for commands, and moves in the Python client and the adapters. It holds its own manual page and journal entries, with the options that lost.

**Why it was held back.** It makes the adapters repeat turns by default, and a mistake there changes a score silently. It had not been through the whole suite, the history checker or an independent test.
