# A background command had one reader, and it had to be a front

**Found by** a tester of 0.8.

**How it showed.** When a front stopped, the jobs that it had started stood still for 30 s, and a verifier failed unwarned. Of two readers of one process, the slower lost its output and its exit code.

**Cause.** The host kept one offset, and waited 30 s for whoever had asked last. So the starting front read on for nobody, and emptied the buffer under any real reader.

**Fix.** The host keeps an offset for each reader, and drops output at once if there is none. A front says when its caller has gone, and reads nothing for nobody. One that holds another up is forgotten after 5 s of silence, so that `commands.connect` need not wait long for a dead front.

**Test.** `test_a_stopped_front_holds_up_no_background_job` and `test_a_second_reader_breaks_no_first_ones_output`.

**Cost.** A stream that its caller does not read costs a small call each second. A job whose stream is open at a front that is killed can still wait 30 s.
