# Listing names whose hashes collide

## The problem

A mount hears of no `opendir`, so a listing's only state is the cookie of the last entry that the program took. Version 1 used the name's 63-bit XXH3 hash, and went on from the next greater hash. XXH3 is not made to resist anyone: eight fixed bytes at the start of a 32-byte name cancel the next eight. Of 100 such names a listing showed 32, the size of one batch, and `rm -r` could not remove the rest. Cookies of 63 bits also gave 32-bit programs `EOVERFLOW`.

The two faults pull in opposite directions. ext4 gives a 32-bit caller a shorter hash, but FUSE does not say who is calling, and the kernel shares one cached listing among all programs. So every cookie must fit in 31 bits, where a directory of 100,000 names has collisions by chance.

## Options

| option | why not |
|---|---|
| A keyed or cryptographic hash | It changes every stored key, does nothing for version 1's trees, and at 31 bits collides all the same. |
| A sequence number for each name, as in btrfs | It is exact, but costs a third key for each name. Imports and merges must give them out, and version 1's trees would need another scheme beside it. |
| End each answer between two hashes | The kernel cuts again, wherever the program's buffer ends. Going on after the group then loses names, and going on before it repeats them. |
| A name's rank among those with its hash | It shifts when an earlier one is removed, which is what `rm -r` does. |
| Refuse to make a colliding name | At 31 bits innocent names would be refused, and stored ones would still vanish. |
| **Remember the colliding names in the mount** | Chosen. |

## How it works

A cookie is 30 bits of the hash, and means "go on at the next value of those bits". That is right after the last name that has them, which is nearly every name. Any other name gets a serial number from the other half of the range, and the mount remembers which name that stands for. Going on after a name is exact whatever has been added or removed, since the map is ordered by hash and then by name.

No stored byte changes, so version 1's trees are mended too. By chance the table gains n²/2^31 names for a directory of n: five for 100,000, and 33,000 for the 8 million that the quota allows.

The table belongs to the connection and not to the workspace, because a spare mount's listings are cached from the base before its session is known. It is handed over in an upgrade. One table for the host would have been easier to bound, but one workspace could then push out another's cookies.

It holds 262,144 names. A listing that goes on from a forgotten one fails with `ESTALE`, and never skips. The price is that such a cookie means nothing in a later mount, which version 1 promised and POSIX does not.

`Tree::entries` used to page by hash too. It now takes a name, so no other caller can make the same mistake.
