# Behind several fronts, a move fails calls that overlap

**Found by** a tester of 0.9.

**How it showed.** With three fronts and up to three calls at once in each sandbox, 13 calls on files failed in 144 moves. No command ran twice.

**Cause.** By reading, a front repeats a fenced call only if the lease's count of commands is unchanged, and any other call changes it.

**Open.** A move's refusal could say that it never admitted the call. That was not tried.

**Test.** None yet.
