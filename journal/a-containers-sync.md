# Keeping a container's `sync(2)` to its own files

## Problem

`sync(2)` reaches every mount of the machine, as it does under Docker. So one container can force saves on its neighbours, and hold up their output. It is still so, since each way that we found to stop it can lose a write.

## Options

| option | verdict |
|---|---|
| hold the call by a seccomp notification, and run `syncfs` on the container's root in its place | tried with a harmless call in its place, on Linux 7.3 with `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV`. A signal still ends the wait until the listener has taken the call. With a handler that restarts nothing, a timer of 10 ms and a load of 130 on 32 cores, 12 of 20,000 calls returned at once. The C library's `sync` returns nothing, so such a program would take its files for saved |
| have the filter return 0, or an error | the same loss, every time. A filter runs before the tracepoint that counts sync calls, so a sealed lease would not hear of it either |
| let the call through, and have a mount ignore a caller from another container | it loses nothing, but a request names its caller only from Linux 6.18 on. Before that it arrives as a write by a kernel worker, and on an overlay it never arrives |
| rewrite the call to `syncfs` | only a tracer can, and a process can have only one |

A sealed lease could make the notification safe, since it need only count the call. Its host would keep a thread asleep in each listener, and hold an output unless that thread is asleep. That was not built. An open lease must keep its caller waiting, which no filter can.
