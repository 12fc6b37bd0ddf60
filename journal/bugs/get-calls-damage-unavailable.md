# `get` of a damaged file was `unavailable`

**Found by** the independent test of the clients as users have them.

**How it showed.** It retried for its whole timeout, where `cat` said `corrupt` at once.

**Cause.** Every `EIO` from the mount was taken for an outage.

**Fix.** After an `EIO`, it asks the mount whether that has met damage during the call.

**Test.** `test_a_get_of_damaged_data_is_corrupt` in `scenarios/clients/test_python_transfers.py`.

**Cost.** None.
