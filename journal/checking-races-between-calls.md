# Checking races between calls

## The problem

Four changes for speed each removed a wait that had made a race impossible. A fork now shares its parent's slot, and its children are mounted during the commit. Bases are named with no lock. Merges into one target share their times and commits. Callers who pull one image share one pull. The history checker met none of these under faults: it spawned only from sessions with nothing unsaved, gave every commit a fresh name, raced only copies of one merge, and never pulled.

## The options

| option | for | against |
|---|---|---|
| Search each record for a linear order | One check for every call | A try that ended in `unavailable` may apply at any later time, so the search is wide and a breach is hard to read |
| Build each race so that every order gives a result that is known beforehand | A breach names its calls, and the check is a comparison | It judges only the races that were built |

The second was chosen. Of six merges just two conflict, so five positions must follow and each must add one child's files. Of three commits to a new name, one must win. The spawn needs nothing new, since the model already holds any mount to its parent's position.

## What could not be demanded

- Once a name's base is being deleted, no rival has to win it. A try whose answer was lost may take the name first, so the check allows none or one.
- A commit's key lasts only as long as its base. A repeat after the delete makes a new base, so the scene deletes only a winner whose answer it has.

## A wrong guess

The first check of times failed in 9 of 45 positions, and each was the first of its round. That merge is a fast-forward, which keeps its source's times as the manual says. The check was wrong, and now begins at the second position.

## A false breach that the new scenes uncovered

A new scene changed every worker's random choices, and `--outages` then reported a conflict that the model did not have. The target had renamed one empty file over another, which by path is no change, and the source had edited it. The first file had been made on the host that runs under a group of its own, so that it can be cut off. That group owned the mount, so the worker's group was stored as a foreign one, and the two files did differ. Two mounts that differed only in `--owner` showed the same, in the last release too. Every host of that run now has the workers' user and group as its `--owner`.
