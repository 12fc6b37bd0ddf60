# A build that gave its name was reported as `denied`

**Found by** the fix for [a refused caller's build](denied-build-takes-name.md), which left it.

**How it showed.** The commit that gives the name took over 5 s, and the token was refused meanwhile. The caller heard `denied`, which says that nothing changed, and the name moved.

**Cause.** The caller did not know which of its calls had let the name go, and the refusal of a token never reaches the build.

**Fix.** The answer after the last step says `naming`, and its `next` has a mark. Only a call with that mark lets the name go. So a client always knows that the name may move before it can, and from then on reports `denied` as `unavailable`.

**What failed.** At first every call needed the mark. Two older tests then hung, since a caller over HTTP may repeat its first call and never send `after`. A call with none may let the name go, and both clients now begin with an empty one.

**Test.** `test_a_build_that_gives_its_name_is_never_denied` in `scenarios/builds/test_names.py`, for both clients.

**Cost.** At most one more round trip. A name that another token's pull takes during the build is also reported as `unavailable`.
