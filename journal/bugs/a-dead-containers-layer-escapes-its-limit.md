# A dead container's layer escapes its lease's limit on memory

**Found by** a tester of 0.9.

**How it showed.** A lease of 1 GiB with an `--image` wrote 600 MiB to its layer, and had its process 1 killed. Its next container could take the whole GiB again. Alone on a small host, each command that did so was `interrupted`, and not `out_of_memory`.

**Cause.** The layer's tmpfs outlives the container, and its pages stay charged to the cgroup that was removed.

**Open.** A successor could get the limit less what the layer holds, or the limit could be on a cgroup of the lease's own. Neither was tried.

**Test.** `test_a_layer_counts_against_the_next_container_too` is an expected failure.
