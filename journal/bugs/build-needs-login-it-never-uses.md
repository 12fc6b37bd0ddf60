# A build needed a login that it never used

**Found by** the independent test of builds against Docker.

**How it showed.** A missing credential helper refused a build whose image the cluster had.

**Cause.** The clients failed if any login could not be read.

**Fix.** That is now an error only if the cluster lacks the image.

**Test.** `test_only_an_image_that_is_pulled_needs_its_login` in `scenarios/builds/test_contexts.py`.

**Cost.** None.
