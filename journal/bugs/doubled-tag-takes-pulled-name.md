# A doubled tag took a spelling of another name

**Found by** the independent test of the core.

**How it showed.** One token pulled `task:latest`, and another imported a directory as `task:latest:latest`. `create task:latest` then gave the second token's files, while `create task` gave the image.

**Cause.** A name is stored in its shortest form, and `shortest` strips one `:latest`. So the import made the row `task:latest`. A lookup tries the typed spelling first, for the sake of rows that earlier releases stored, and that row hid `task`.

**Fix.** `check_base_name`, which imports, commits, pulls and builds share, refuses a name whose shortest form could be shortened again.

**Test.** `scenarios/transfers/test_doubled_tags.py`.

**Cost.** Such names are now `invalid`. One that a store already has is not found or removed.
