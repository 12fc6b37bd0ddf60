# Errors have codes

**The problem.** Eight places chose what to do by comparing an error's message or hint with a constant. One of them decides that a host's port is closed, which lets its leases lapse early. Rewording a hint, or replacing one on the way up with a more helpful one, would have changed behaviour with no failing build. Two of the comparisons were in Python, against text in Rust.

**Options.**

| option | verdict |
|---|---|
| More kinds | No. A kind says what any caller should do, and has an exit code and an HTTP status. Clients of 0.5 could not read a new one. |
| A typed error for each crate | No. These errors cross the network, so they need one encoding anyway. |
| An optional `code` beside the kind | Chosen. Old clients ignore it, and an unknown code reads as none. |

Refusals are stored under their keys, so the binary form gained a last variant and the earlier ones keep their bytes.

One comparison of text remains, with "this node has no such call". It recognises nodes of earlier releases, which send no code.

**Named fields between nodes were not adopted.** They would let a message grow without a new version. But nodes of two versions now refuse each other outright, and the same encoding carries the import calls of 0.5's clients and feeds the hashes of stored keys, so postcard would have had to stay beside the new one. Its cost was not measured. The two flags in `put`'s keys stay too, since one is documented for HTTP callers.
