# The repeat of an import was refused once its tagged image was gone

**Found by** the independent test of imports and storage.

**How it showed.** `import --oci image.tar:task:1 --key k` was `key_reused` after the archive had been removed. With no tag it gave the first base, as the manual says.

**Cause.** Paths and tags may both have colons, so the path was the longest start that exists. With none, the whole text became the path, and that is another request.

**Fix.** If no start exists, the command tries the key with each way to split the text.

**Test.** `test_a_tagged_image_that_is_gone_gives_the_first_base` in `scenarios/transfers/test_import_digests.py`.

**Cost.** One more call for each colon, in that case only.
