# What the security review found

The method: read each call that a client or family token can make, and ask what it takes on trust. Then a test lists each node's calls from its own router (`GET /calls`) and tries every one with four scopes and five bad tokens, against a policy written apart from the code. A new call fails that test until someone places it, unless it is for admins or follows the hosts' naming.

## Found by reading

**A chunk's place and hash were a capability.** `files/chunks` served any family's chunk to a family token that could name it. Ids are dense counters and offsets are small, so this confirmed guesses of another family's contents. Three fixes were weighed:

- Allow the packs of pinned families. A pack also holds what a merge excluded, so that leaks.
- Deny the call to family tokens. `forklog export` would need a second implementation for them.
- Chosen: a chunk outside the token's family must be reached by the family's base, or else by the position being read. The two walks are cached, and the base's serves every family made from it. A position's walk is needed only after a merge between families.

**Any client could write into, or finish, another's import.** `import/write` checked that the upload was an open import, but not whose. Pack writes are unconditional, so a stranger could replace a stored pack and leave a corrupt base, or finish the import with a tree of its own under the victim's name. Create-only writes would stop only the first. Each call now shows the key that began the import, which the ledger already kept a digest of. Packs of leases, of finished imports and of checkpoints were already safe; the test now says so. What remains: an owner can race a write against its own finish, and harm its own base.

**An import could name anybody's data.** Only the root's pack was checked, and not even that with `--from`. Such a base would expose the data to family tokens, and would rot when the collector, which knew of no pin, took it. `import/finish` now walks the tree. The same function skipped its check whenever looking up the import failed, for any reason.

**The wrong scope was noticed late.** The body was read and decoded first, so a read-only token could make a server buffer 32 MiB for each call, and got `invalid` where it should get `denied`. The scope and the declared length are now checked first.

## Found by the tests

**A quick refusal was lost.** With HTTP/1.1, answering before the body is read makes the server close a socket with unread bytes, which resets it. The endpoint test saw `Connection reset by peer` on a 32-byte body, and the SDK retried an oversized request until its timeout. The Rust client never showed this, because HTTP/2 resets only the stream. The server now answers at once, and discards the rest of the body for up to a minute. I had foreseen this for large imports, and wrongly assumed that small bodies were safe.

## Found by reading the defaults

`forklog run` kept the token from its command, but not the bucket's keys, which are in the same shell after `cluster up --store`. It now removes both.

## Looked for and not found

A family token gets nothing through a merge in either direction, a dry run, a diff, a listing, or a graph cursor taken from another family. No token or key appears in debug logs, command lines, metrics, errors, or the environment of `forklog run`.

## Left open

There is no cap on connections. Chunk caches are keyed by hash, so a client token that knows a hash can plant it under its own pack and have a host serve the cached bytes. Such a token may read everything already.
