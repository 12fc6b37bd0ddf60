# A sandbox died under `run`, for no known cause

**Found by** the comparison of merges with git, at seed 19 of `d0916fa`, while other tests ran on the machine.

**How it showed.** `run` exited 125 part way through a script, with "the sandbox or its network was killed under the command".

**What failed.** It did not repeat in nine more runs of the same 40 seeds on `a718eff`, in 900 short commands, or in 1,200 that each woke the network's helper.

**What is left.** The cause is not known, and there is no test. A sandbox has lately begun to end with its network's helper, which is the first suspect. The other is a signal that some test sent to a process id that had been given out again, since that machine has only 32,768.
