# A snapshot's name reached other teams' snapshots

**Found by** a tester of 0.8.

**How it showed.** A key with no namespace took the snapshot `step-1`. That deleted a team's `step-1`, and a later restore gave it the team's files and variables.

**Cause.** The front finds a name by listing sessions with a label, and for such a key the listing has every namespace.

**Fix.** Names are looked up in the key's own namespace. A snapshot of another namespace's sandbox is refused, since it would be made there, where its taker cannot name it. The search for the sandboxes of a repeated request had the same fault, and now keeps to the namespace of their template.

**Test.** `test_a_snapshots_name_belongs_to_one_namespace`.

**Cost.** A team's sandbox needs that team's key for a snapshot.
