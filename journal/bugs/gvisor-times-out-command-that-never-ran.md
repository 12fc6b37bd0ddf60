# Under gVisor, a stopped init timed out a command that never ran

**Found by** the independent test of sandboxes and gVisor.

**How it showed.** A background process sent SIGSTOP to process 1 between two commands. The next, `echo`, was `timed_out`.

**Cause.** Only a supervisor that was exiting continued the init.

**Fix.** Under gVisor the init has a timer that sends it SIGCONT four times a second. No other process can remove a timer, and nobody has to notice the stop. The supervisor's signal is deleted.

**Test.** `test_a_stopped_init_of_gvisor_starts_the_next_command` in `scenarios/outcomes/test_final_clocks.py`.

**Cost.** One timer in each gVisor container.
