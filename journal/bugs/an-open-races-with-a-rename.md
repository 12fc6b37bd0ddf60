# An import failed beside a rename

**Found by** CI, once: an import through a link with `..` got `EAGAIN`.

**Cause.** `openat2` with `RESOLVE_BENEATH` gives up on a `..` if any rename or mount on the machine races with it. Containers' paths were tried again for that, and imports' were not.

**Fix.** Both use one function, which tries 64 times.

**Cost.** None.
