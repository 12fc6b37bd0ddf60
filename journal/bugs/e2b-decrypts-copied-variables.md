# A front decrypted a sandbox's variables in any namespace

**Found by** a tester of 0.8.

**How it showed.** A read-only token of one team showed a sandbox's encrypted variables. A client of another team made a session with that text, and its commands had the secrets.

**Cause.** The text was bound only to the variable's name. So was a build's plan, with its registry's password.

**Fix.** Variables are bound to the number of their namespace, and a plan to the id of the base that holds its order.

The hard part is the texts of 0.8, which must still open and must not be copied. Nothing in one tells its namespace. Rewriting them at each front's start would bless a copy at the next start, and looking for an older session with the same text fails once the original is deleted. So the first new front makes the base `e2b/bound-since`, which no team can touch, and an unbound text is good only in a session that is no younger. Forks and snapshots of such a sandbox get bound texts. A copy that was made under 0.8 stays readable, as it already was.

**Tests.** `test_a_copy_of_a_sandboxs_variables_opens_in_no_other_namespace`, and `test_what_an_earlier_front_stored_opens_but_no_later_copy_of_it`, which has a text that 0.8 wrote.

**Cost.** One small base in each cluster with a front. Fronts must be restarted with their cluster, and a build that 0.8 began cannot be asked about afterwards.
