# One failing page of a listing kept a starting shard closed for 30 s

**Found by** an independent review of the fixes for restores.

**How it showed.** Under the stand-in's fault between pages, a shard opened after 31 s, and `check` took as long or failed.

**Cause.** The listing of a shard's packs repeated a token that failed every time.

**Fix.** After a second it asks for the page before, which gives another token. The collector's listings still repeat theirs, and are run again later.

**Test.** `test_a_cold_start_gets_past_a_page_whose_token_fails` in `scenarios/stores/test_restores.py`.

**Cost.** It keeps one token for each thousand packs.
