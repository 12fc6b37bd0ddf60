# An outage of the front deletes a sandbox that its owner was keeping alive

**Found by** the tester of [the fix for other outages](e2b-outage-kills-a-kept-alive-sandbox.md).

**How it showed.** An owner called `set_timeout(15)` every 10 s, and the front was down for 23 s. It deleted the sandbox 2 s after its return.

**Cause,** by reading. The respite is only as long as the front's own look was held up, and a front that was dead measures nothing.

**Fix.** A new front ends no sandbox until it has run for as long as that one's timeout, or for a minute. A deadline that was set after its start is later than that anyway. A standstill buys as long again, as any other outage does.

**On the way.** Waiting for as long as the deadline is overdue was dropped on paper. A front that returns just before or after the deadline would wait for nothing, although the owner's call has failed and its next is 10 s away. The first fix treated each standstill as a new start, and a tester found that one of 1.5 s in every 15 then kept sandboxes for ever.

**Test.** `scenarios/e2b/test_e2b_absent_fronts.py`.

**Cost.** After a front's start or standstill, abandoned sandboxes live up to a minute longer.
