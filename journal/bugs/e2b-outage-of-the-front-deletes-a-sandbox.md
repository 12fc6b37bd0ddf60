# An outage of the front deletes a sandbox that its owner was keeping alive

**Found by** the tester of [the fix for other outages](e2b-outage-kills-a-kept-alive-sandbox.md).

**How it showed.** An owner called `set_timeout(15)` every 10 s, and the front was down for 23 s. It deleted the sandbox 2 s after its return.

**Cause,** by reading. The respite is only as long as the front's own look was held up, and a front that was dead measures nothing.

**Open.** No fix has been tried. A front that first sees a deadline when it is overdue could wait as long again, up to a minute.

**Test.** None yet.
