# Python's import stored a state that the directory never had

**Found by** the independent test of the core.

**How it showed.** SQLite checkpointed while `import_dir` read another file. The import succeeded with the old database and its emptied log, so the base had none of 100 committed rows. A file that was written through a mapping came out torn. The command line refuses both.

**Cause.** Python packs an archive with a walker of its own. That looked at a file only just before and after reading it, and [the second read](import-tears-mapped-file.md) had gone only into the command line.

**Fix.** Once the whole tree is read, every file's inode, size and times must be as before its read. Each file is also read twice. During the second read the upload would stand still, which a server does not allow for long, so the file's last bytes trickle out meanwhile.

The first fix looked again only at regular files, and its independent test replaced a symlink.

**Test.** `python/tests/test_changing_imports.py`. No test has a file so large that the trickle matters.

**Cost.** A second read, two checksums and one more `lstat` for each file.
