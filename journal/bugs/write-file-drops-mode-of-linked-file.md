# `write_file` over a file with two names dropped its mode

**Found by** a later independent test of clients.

**How it showed.** 750 became 644.

**Cause.** The host took the mode and owner only from a file with one name.

**Fix.** It takes them from any regular file.

**Cost.** None.

**Test.** `test_a_replaced_hard_link_gives_its_mode` in `scenarios/clients/test_python_transfers.py`.
