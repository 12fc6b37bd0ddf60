# An import was not charged for its decompression

**Found by** reading, while writing the expected failure for [the uncharged memory of imports](storms-exceed-memory.md).

**How it showed.** An image of zeros was compressed with `zstd --long=27`, both its layer and the archive around it. Its import took 275 to 289 MiB on a server that allows a job 128.

**Cause.** Each frame of zstd chooses its window, of up to 128 MiB, and the decoder takes that without asking.

**What else was tried.** With 256 MiB of work memory, plain archives of 110,000 empty files and of 60,000 small ones were refused, and three at once took 44 and 109 MiB. Three archives of 512 MiB took 243 MiB, with their packs in transit.

**Fix.** Charging for the first frame's window is not enough, since a later frame can ask for more. So the import drives the decoder itself, and after each step of 128 KiB is charged for what the decoder has allocated since. A new window is mostly untouched at that point.

**Tests.** `test_an_import_is_charged_for_its_decompression` in `scenarios/overload/test_uncharged_memory.py`, and those in `crates/files/disk/src/image/zstd_frames.rs`.

**Cost.** With the least work memory, 256 MiB, a server refuses an image whose windows come to 32 MiB. With the default it has room for the largest. Each byte is copied once more, which was not timed.
