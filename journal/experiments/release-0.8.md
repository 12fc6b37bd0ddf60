# Release 0.8, which has not yet passed CI

`release-0.8.patch` holds 203 commits on `ab8ae9a4`: sealed sessions, merge zones, the overlay, streams, moves between hosts, stored format 6, and their journal. Apply it, and then delete both files:

```sh
git am --keep-cr --whitespace=nowarn journal/experiments/release-0.8.patch
```

Its journal has each failure of CI that was understood, under `bugs/`.
