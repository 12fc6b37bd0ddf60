# Carrying on after a preemption

**The problem.** A drain saves every lease, and its trials are lost all the same, since no client moves a session by itself. A turn also takes two calls, and a roll-back several.

**Where it stands.** None of this is in the product. [carrying-on.patch](experiments/carrying-on.patch), against `7696895c`, adds `exec --sync`, `roll-back` as one call, drains that wait for commands, and moves in the Python client. Its pages also describe moves in the adapters, for which it has no code, and four of its tests fail. It holds its own manual page and journal entries, with the options that lost.

**Why it was held back.** It repeats turns unasked, and a mistake there changes a score silently. It had not been through the whole suite, the history checker or an independent test.
