# `scripts/real-stores` failed

**Found by** the last independent check.

**How it showed.** On MinIO, 351 of the tests of the command line pass, and seven fail.

**Cause.** Six freeze or slow the stand-in and lack `Cluster::on_stand_in`: one each in `commands/time_limits.rs` and `images.rs`, and two each in `remote/outages.rs` and `saving.rs`. The seventh, in `edited_files.rs`, is the product's fault. Only a cluster with a `--store` has `secrets/store-env.json`, which is not read as a file that people edit. CI does not run this script.

**Fix.** The file is read past a byte order mark, as the others are, and the six tests ask for the stand-in.

**Test.** `scenarios/stores/test_edited_store_keys.py`. The script itself has not been run since.

**Cost.** None.
