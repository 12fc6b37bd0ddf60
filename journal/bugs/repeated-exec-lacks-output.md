# A repeated `exec --key` lacks the middle of a long output (not a bug)

**How it shows.** A command's first caller gets all of its output. A repeat of the key gets at most 512 KiB of each stream that was already sent, with `[forklog left out N bytes]` in the gap, and its result says `truncated`.

**Why it stays.** A command can print without end, so a host cannot keep all that it has sent. The answer is not wrong, since it says exactly what it lacks. `docker exec` replays nothing: in an early version of moby's `daemon/exec.go`, output goes to the writers that are attached at the time and is stored nowhere. That was read, and not run.

**Test.** `test_a_repeated_key_says_what_output_it_lacks` in `scenarios/commands/test_kept_output.py` checks that the start, the count and the end add up to the first answer.
