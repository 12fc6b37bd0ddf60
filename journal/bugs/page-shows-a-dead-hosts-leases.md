# A dead host kept its leases and memory on the status page

**Found by** the independent test of the status page, in a real browser.

**How it showed.** Its sessions were counted there and on their new host.

**Cause.** The overview repeated each host's last heartbeat, however old.

**Fix.** It gives a host that is down no leases and no memory, and the page leaves those cells empty.

**Test.** `test_the_page_shows_no_moved_lease_on_a_dead_host`, in `scenarios/nodes/test_page_in_trouble.py`.
