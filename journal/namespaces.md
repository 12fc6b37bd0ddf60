# Keeping teams apart

## The problem

Any client token could delete any session, and two teams that used the key `task-42` got the same
session. A namespace has to scope every call, including those that are added later.

## Where a family's namespace is kept

None of these was measured. They were told apart by what each leaves to be got wrong.

| option | verdict |
|---|---|
| A reserved label, and names with a prefix | Forks inherit it and listings use the index. But a base has no labels, and neither has a pack, which `import --from` and `export` read by reference. |
| A row for each family, checked before each call and cached | It fails at both ends of a family's life. A repeated delete, or a retried merge whose source is collected, names a family with no rows. So does an id that is being allocated, and letting those through is a hole. Keeping the rows for ever is a leak. |
| The high bits of the family's number | **Chosen.** The check is arithmetic on the id, for sessions, leases, bases and packs, before they exist and after they are gone. A listing is a range of keys. No stored row changes. |

The price is longer ids, and a table in shard 0 that numbers the names. A hash of the name would need
no table, but 19 bits collide at a few hundred teams. Servers cache the table for ever.

Teams cannot share a base, which a lab may want for its images. A session takes its namespace from its
base, and merges need a common base, so every tree of a team names only the team's packs. That one fact
is the whole check on reading chunks.

## Failing closed

The router checks the families that a call names, so a new call about a session is confined with no
code. A call that names none is refused to a team unless it is on a short list. Those handlers read the
namespace from their task. Defaulting to "no namespace" when it is missing would have made each
`spawn` a hole, so it is an error. A base is looked up only through a type that has the namespace in it.

The namespace is part of the token's scope and not a claim beside it. An older server would ignore an
unknown claim and give the token everything; it cannot parse the scope, and refuses.

## The log of deletes

It is written where the token is known, at the server that takes the call. A caller who hangs up ends
that future but not the delete, so the line is written on drop.
