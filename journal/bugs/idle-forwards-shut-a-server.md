# Idle forwards shut a server

**Found by** a tester of 0.8.

**How it showed.** With 4,103 open files, 1,009 idle forwarded connections took the whole share of callers, and every other call was `unavailable`.

**Cause.** The limit of 2,048 streams ignored the size of that share, and an idle stream gives no place back.

**Fix.** Forwarded ports may take three eighths of the share, and other streams as much, which leaves a quarter for calls.

**Test.** `test_idle_forwards_leave_room_for_calls`.

**Cost.** A server forwards 2,048 connections only with about 27,400 open files. With 4,096 it forwards 302.
