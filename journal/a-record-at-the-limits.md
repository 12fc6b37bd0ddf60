# A record at the limits

## The question

Records of clients' calls have been checked only on one machine, with small files. On separate machines, with sessions that start from a 2 GB base and write 50 MB:

1. Does the record keep the promises while forks of 16, merges, moves and collection run beside drains, kills, cuts and freezes of 90 s?
2. As the load rises, with each server held to the packaged 4 GiB, what gives first, and at what size?
3. Are live servers dropped after their requests to the store time out, as in two earlier runs, and why?

One machine cannot answer these. Its hosts, servers and store share their cores, and no link lies between them.
