# Two ordinary Compose services did not start under Inspect

**Found by** a later independent test of clients.

**How it showed.** `healthcheck: {retries: 30}` did not lengthen the image's check, and a `test` of the service's own dropped the image's timings. An image with `ENTRYPOINT ["/bin/bash", "-c"]` and `command: ["sleep infinity"]` exited at once.

**Cause.** The service's check replaced the image's whole, where Docker's `merge` goes field by field. The idle command was recognised by its joined words, so one script was swapped for three words.

**Fix.** Each field that the service gives replaces the image's. Only the separate words are the idle command.

**What was no bug.** The test also expected a check to run under the image's `SHELL`. Docker's `getShell` reads the container's `Shell`, and `merge` does not copy that from the image, so by its source Docker uses `/bin/sh` too. No Docker was run.

**Test.** `scenarios/adapters/test_inherited_starts.py`.

**Cost.** `command: ["sleep infinity"]` with no entrypoint now fails, as it does under Docker.
