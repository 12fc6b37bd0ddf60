# Release 0.8's rollout, with a machine for each host

## The questions, before any machine was borrowed

1. With one host on each of 16 machines of 8 cores, and TLS, what are p99 fork-to-ready and the episode of 432 children? We want them cold, warm and on an image
   that no host has mounted, on FUSE and on an overlay, beside a warm overlayfs on the same machines, and with a host and a server killed.
2. Is an overlay slower than FUSE when children install packages, when their agents wait between steps, or when 200 share a host? [One of the conditions](overlay-conditions.md) for making it the default is that no case is.

One machine cannot answer the first. [Its runs](cost-of-0.8.md) have 32 children, whose p99 is their worst, and their hosts share a kernel and a page cache with each other, the servers and the store.
They have no TLS, and a cold host fetches over loopback. The last figures from separate machines are [release 0.4's](figures-on-separate-machines.md).
The question names 16 machines for hosts. The store, the trainer and three servers take five more.

The second needs a kernel and a disk for each host, since [side by side they starved one machine](overlay-speed.md#the-cases), and `dense` has never reached its end.
Two hosts are the fewest that the benchmark takes, so it gets clusters of three machines, of which one has the store, the server and the trainer.
