# Output was lost in terminals and in pipes of packets

**Found by** a tester of 0.8.

**How it showed.** With a terminal, late output ended after 0.5 s with no `output_open`, and with `kills_daemons` a slow caller lost the last 20 KB. A program that set `O_DIRECT` on its output lost up to 45 KB.

**Cause.** The init hung a quiet terminal up by a clock of its own, and the shim did not wait for the init to empty it. A pipe with `O_DIRECT` holds packets, and a read drops what it has no room for.

**Fix.** The shim alone decides when a terminal's output ends, as for pipes, and the init hangs up when the shim closes its end. The shim always reads all that a pipe holds, and keeps what has no room yet. To offer 4 KiB each time would still cut a packet that follows plain bytes.

**Tests.** `scenarios/commands/test_lost_output.py`.

**Cost.** A stream may keep one more pipeful in memory. A daemon's terminal is hung up with the outcome, even if it is never quiet.
