# The last check of 0.8

This goes on from [the first three records](checking-0.8.md), and adds Harbor, Inspect, gVisor and moves whose requests come late. It found [a late move that lost its trial](bugs/a-late-move-outlives-its-answer.md).
