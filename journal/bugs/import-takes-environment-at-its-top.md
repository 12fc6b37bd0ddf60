# An import took a Python environment that was the imported directory itself

**Found by** the independent test of operators' tools.

**How it showed.** After `python -m venv .`, an import without `--at` succeeded. A session's `bin/pip` then ran the original directory's Python.

**Cause.** A recorded path is known as the environment's own by ending as the environment's path in the import does. At the top that path is empty, so the rule looked for `//bin/python`.

**Fix.** At the top, any absolute `VIRTUAL_ENV` counts, and any Python in a script's first line but the machine's own.

**Test.** `test_an_environment_at_the_top_needs_its_path` in `scenarios/transfers/test_refused_imports.py`.

**Cost.** In such a directory, a script of the user's own in `bin` that names a Python such as `/opt/x/bin/python` is refused too.
