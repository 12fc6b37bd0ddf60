# The latency of a round trip

## Problem

Writes go through to the daemon, so `tar x` makes about eight round trips a file. On an idle machine each took 65 µs, nearly all of it in waking two sleeping cores. FUSE over io_uring and the kernel's `wake_here` are machine-wide switches, and were off.

## Options

Commit `cc9570a` has a switch for each. The 32-core machine was shared, with some cores idle, and these are the ranges of three runs. Ext4's own time for `tar x` varied from 0.6 to 4.7 s, and was mostly about 1 s.

| | One `statfs` | One append of 100 bytes | `tar x` of Linux's `include` and `Documentation` |
|---|---|---|---|
| Sleep between requests | 46–68 µs | 34–78 µs | 6.2–9.7 s |
| Poll for 150 µs | 8–20 µs | 7–28 µs | 3.0–8.9 s |
| **Poll, and follow the caller** | 4–7 µs | 6–9 µs | 1.7–3.2 s |

Under heavy load no core sleeps, and a `statfs` took 6 µs with no help. So a worker polls and follows only while fewer threads are runnable than there are cores, and at most half of the workers do.

## Following

The worker ties itself to the caller's core at idle priority. The kernel takes such a core for idle, wakes the caller there, and the two take turns. Idle priority is also the danger: any other work on that core starves the worker, with its mount and its locks. A minder thread gives a follower its priority and cores back after a millisecond or two without a request. An ordinary user cannot get priority back, so such a host only polls.

Only a run of requests from one thread is followed, since other threads would wait while that one computes. Pinning the caller was ruled out: its children would inherit that.

Threads inherit from a follower too, so the host's runtime resets each thread that it starts.

## One worker for each mount

At first every request woke a worker. With git's 20 threads that cost 10 CPU-seconds for about 85,000 lookups. Now a mount that has a worker wakes no other, unless that worker is about to move 64 KiB or more. After 64 requests a worker goes to the back of the queue, unless cores are idle, so one mount cannot starve the others.

## First reads

| Idea | Outcome |
|---|---|
| Read-ahead of 1 MiB for 128 KiB | No gain: 640–760 MB/s against 630–760 MB/s on a 300 MiB file. |
| Pushing pages with `FUSE_NOTIFY_STORE` | Not built. It can overwrite a page that a program has just written, and waits for page locks while it holds the device. |
| Sparing the `getattr` that follows a read | Not possible. The kernel doubts the access time after each read unless the mount is read-only. |

## What is left

A small append takes 6 to 9 µs against ext4's 0.5 µs. Only the write-back cache would close that gap, and it reorders writes between files.
