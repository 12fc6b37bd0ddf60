# A token could choose what a later pull gave (partly fixed)

**Found by** the review of the design, by reading. No forged list was ever sent to a real cluster.

**How it showed.** An import under the key `pull sha256:ID` was accepted, and a pull took its layers from whatever an import had left.

**Cause.** A pull's key can be worked out from the image. An import also takes a base's word for what a layer holds, and a client builds that list itself.

**Fix.** Only an admin's token, which servers have, may use a key that starts with `pull sha256:`. A pull leaves its hints twice, plain and marked, and follows only marked ones. No other import can leave those.

The review of this fix found that `commit` could still take a pull's key, and so fail every pull of that image. It and `create` now refuse such keys.

**What is left.** `import --oci` still trusts every list of its namespace. Closing that means unpacking each layer every time, which was not tried. A key that a caller chose still belongs to the namespace, since a repeat must work with a renewed token. Any token there can also give an image's name to a base of its own, so only namespaces keep callers apart.

**Test.** `test_no_import_has_a_say_in_what_a_pull_gives` in `python/tests/test_pull.py`, and `a_pull_finds_only_bases_that_were_pulled` in `crates/server/tests/sessions/bases.rs`.

**Cost.** A pull shares nothing with imported images, nor with those that earlier releases pulled, so it stores such a layer once more.

**What is left** has three expected failures in `scenarios/test_trusting_tokens.py`, whose controls give each token a namespace of its own. The first forged list was sent there: a tree of one node, which says that a layer holds other bytes, and a later `import --oci` of the true image had those. A second token that sends the key of an import which is still arriving finishes first, and the first caller is given its base. No fix was tried for the three.
