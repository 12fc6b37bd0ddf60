# Where the time goes in a step of full size

## The questions, before any machine was borrowed

1. How long does one rollout step take with 3,000 real host processes and 120,000 real containers, and where does the time go?
2. Does that fleet get through the restart of all servers, and the loss of a third of its hosts, with every answer right?

One kernel cannot answer either. It has process ids for about 5,000 containers, and its global locks decide the result from 1,400 on.
A cluster of two host machines first tries the scripts at the same density.
