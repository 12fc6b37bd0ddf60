# A refresh of git's index hid a change from git

**Found by** a tester of 0.8.

**How it showed.** With `core.attributesFile` naming a file that sets `text`, `git status` called a file with CRLF clean after `--refresh-git-index`, and modified without it.

**Cause.** The refresh read only the repository's own files of attributes.

**Fix.** With that setting, the conversions count as unknown, so git compares the files itself.

**Test.** `test_a_refresh_heeds_the_attributes_that_a_setting_names`.

**Cost.** The first `git status` in such a repository reads every file.
