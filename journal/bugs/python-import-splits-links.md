# `import_dir` split hard links to symlinks and FIFOs

**Found by** the independent test of clients.

**How it showed.** Each name became a file of its own.

**Cause.** `tarfile` links only regular files.

**Fix.** The packer keeps the first name of those too.

**Cost.** None.

**Test.** `test_import_dir_keeps_every_hard_link` in `scenarios/clients/test_client_details.py`.
