# Harbor builds a task whose image is published

**Found by** the independent comparison with Docker's specifications.

**How it showed.** A task had a `docker_image` and a Compose file with a `build`. A right solution got 0, and 1 after `forklog pull`.

**Cause.** `_find_or_make` pulled only if there was no recipe. That is right for Inspect, which builds first. Harbor builds nothing for such a task, so Compose pulls.

**Fix.** For Harbor the image is pulled, and built only after `not_found` or under a `pull_policy` of `build` or `never`. Compose also builds after a refusal. Here a refusal may be the cluster's own, so the trial has no score.

**Test.** `test_a_published_image_is_not_built_again`.
