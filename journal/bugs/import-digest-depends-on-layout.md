# A repeated import was judged by its files' holes, and not by an image's settings

**Found by** the independent test of imports and storage.

**How it showed.** Three repeats of a key went wrong. After data had moved from one sparse file to another of the same size, the repeat gave the first base. After a partly preallocated file had merely been read, it was `key_reused`. After the settings of a saved image had changed, it gave the base with the old ones.

**Cause.** The digest hashed each stretch of data with its range, but not with its file. The ranges came from `SEEK_DATA`, and ext4 calls an unwritten extent data once its pages are cached. An image's configuration counted only by its name, which a saved image is free to choose.

**Fix.** Files are hashed in blocks of 64 KiB, each with its file and its number, and without the zeros at its end. Xattrs are hashed apart, since holes also decided at which step they were read. An image's digest has its configuration's bytes. A repeat works out the digest of 0.6 too, from the same read, and takes either, so the stored row needs no version.

**Test.** `scenarios/transfers/test_import_digests.py`. The program of 0.6.0 was also run once: its key gave the first base after the upgrade, and `key_reused` after an edit.

**Cost.** A repeat hashes its data twice. A key that 0.6 first used keeps that release's blind spots. A command line of 0.6 gets `key_reused` for a key that a newer one first used.
