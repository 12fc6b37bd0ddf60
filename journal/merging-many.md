# Several sources in one merge

## The problem

Sixteen winners merged in turn wait for sixteen commits, where one would do. Sent at once they share commits, but their order is a matter of chance, and so is which of two rivals is left out.

## Options

| option | judgement |
|---|---|
| Stage single merges under keys of their own, and wait only for the last | Not built. Other traffic sends the first ones early, so a crash or a late `not_found` would leave some applied. A dry run could not see one source conflict with another. |
| One record with many parents | Not built. It needs a new stored form, and rules of its own for conflicts and times. |
| **Plan each against the result so far, in memory, and commit ordinary records in one transaction** | Chosen. Nothing stored is new, and the test can demand the very answers of single merges. |

The search for ancestors must see the links that the earlier sources will leave. Without them, a fork of the first source would conflict with it.

Each source is first planned alone, side by side with the others, and that plan is dropped. This is meant to overlap their reads of the store, and costs a second plan for each. It was not timed apart.

## Figures

Sixteen forks with five new files each, in no repository, through the command line, with the `s3` profile and a debug build on a shared machine. In three runs one call took 0.17 s each time, and sixteen calls took 1.12, 1.29 and 1.14 s. No release build or large tree was timed.

## What it does not cure

Each merge's stamp must follow the last one's by 5 ms, and it waits for that. Sources that bring untracked files into a repository still [date again](merges-in-a-row.md) what the earlier ones brought, and each one that outgrows a record stores a root before the next is planned.

Sparing only the untracked files that earlier merges brought would not end that square. The earlier winners' tracked files must still rise above each new untracked one, and in the benchmark they are four in five.
