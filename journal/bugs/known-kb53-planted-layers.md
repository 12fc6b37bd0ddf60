# A token could choose what a later pull gave

**Found by** the review of the design, by reading. No forged list was ever sent to a real cluster.

**How it showed.** An import under the key `pull sha256:ID` was accepted, and a pull took its layers from whatever an import had left.

**Cause.** A pull's key can be worked out from the image. An import also takes a base's word for what a layer holds, and a client builds that list itself.

**Fix.** Only an admin's token, which servers have, may use a key that starts with `pull sha256:`. A pull leaves its hints twice, plain and marked, and follows only marked ones. No other import can leave those.

The review of this fix found that `commit` could still take a pull's key, and so fail every pull of that image. It and `create` now refuse such keys.

**Test.** `test_no_import_has_a_say_in_what_a_pull_gives` in `python/tests/test_pull.py`, and `a_pull_finds_only_bases_that_were_pulled` in `crates/control/server/tests/sessions/bases.rs`.

**Cost.** A pull shares nothing with imported images, nor with those that earlier releases pulled, so it stores such a layer once more.

**Three more ways** were left at first. They are shown in `scenarios/confinement/test_trusting_tokens.py`, whose controls give each token a namespace of its own. The first forged list was sent there: a tree of one node, which says that a layer holds other bytes, and a later `import --oci` of the true image had those. A second token that sends the key of an import which is still arriving finishes first, and the first caller is given its base.

**What failed.** A first fix for each was built, run and dropped.

| Attempt | Outcome |
|---|---|
| `import --oci` reads every layer, and only pulls use stored lists | The expected failure passed. But a known layer is promised not to be unpacked again, and a layout that leaves out such a layer's blob, which imports today, was refused. |
| An HTTP import's key includes the token's id | The expected failure passed. But a repeat with a renewed token made a second base. A token has no lasting identity, so a server cannot tell that repeat from another caller's guess. |
| No import may take the name of a pulled base | The guard never fired, since a base keeps only a hash of its key and so does not say that it was pulled. It was not mended, because the other token deleted the base and then imported under the free name, which every token of a namespace may do. Reserving all names of images would refuse `import --oci --name debian`. |

**Their fixes.** The server that checks a token passes a digest of it to the leader, and each imported base records that.

| Way | Rule | What it costs |
|---|---|---|
| A planted layer | A list of layers is trusted if a server, an admin or the same token made it. A server that reads an archive trusts no client's list, not even its caller's, or that token could pass a forged list on as a server's. | Another token unpacks the layer once more, and needs its blob. So does everyone, once, for bases from before format 4. The chunks are still shared. |
| A guessed key | [The key is bound to the files](one-key-another-archive.md) if a server read both archives, so a renewed token does no harm. Otherwise it is bound to the token, since a client could claim any digest. | `forklog import --key` with a renewed token is `key_reused`. |
| A moved name | A row records the reference that a pull gave the name to, and outlives the base. An image may always take its own name, so that nobody can squat on it. | A token cannot reuse a name that another has pulled. The first version refused the puller too, which broke a test of the last release's Python client, so the row also records a token that alone has pulled it. A name that was pulled before format 4 is kept only from its next pull on. |
