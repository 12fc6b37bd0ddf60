# One crowded directory kept a trial from ending

**Found by** the independent test of clients.

**How it showed.** An agent left 700,000 FIFOs in one directory of its logs. Each page of `walk` then had one entry and took 5 s, and no limit of Harbor's covers that download.

**Cause.** Each page lists its directory again, and that used up the page's 2 s. The client gives a walk up for a saved position after 16,384 entries, but did not count the kinds that it leaves out.

**Fix.** A page's time starts after that listing, and every entry counts. Such a walk now ends after about 17 pages.

**Option that lost,** by reasoning. A listing that is kept between pages would be quicker, but needs a bound on memory, and must never serve a later walk.

**Test.** `scenarios/adapters/test_crowded_directories.py` has the count. The page's time has none. We tried to slow a listing of 3,000 names through the store, but a host had fetched those before the walk.

**Cost.** A page can take 2 s longer than its listing.
