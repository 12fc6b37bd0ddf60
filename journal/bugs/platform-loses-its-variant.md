# `--platform` lost its variant

**Found by** the independent test of builds against Docker.

**How it showed.** Under `linux/arm/v7`, `COPY out/$TARGETPLATFORM/` copied every variant.

**Cause.** Only the architecture was kept.

**Fix.** The variables and the pull have the variant. A base does not record one, so an image under any but the usual variant is refused with its line.

**Test.** `test_a_platform_keeps_its_variant` in `scenarios/builds/test_like_buildkit.py`.

**Cost.** A `FROM` of an image under `linux/amd64/v3` used to take the plain image, and is now `invalid`.
