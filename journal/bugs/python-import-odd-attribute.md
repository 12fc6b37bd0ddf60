# An attribute's name made `import_dir` report an outage

**Found by** a later independent test of clients.

**How it showed.** A name that is not UTF-8 gave `Unavailable` on a healthy cluster.

**Cause.** `tarfile` failed inside the request's body, which was taken for a broken connection.

**Fix.** Such a name is refused as `Invalid`.

**Cost.** None.

**Test.** `test_an_odd_attribute_is_no_outage` in `scenarios/clients/test_python_transfers.py`.
