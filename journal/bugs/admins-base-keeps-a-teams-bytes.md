# An admin's base kept a team's bytes stored

**Found by** an independent test of the promise that namespaces share no stored byte.

**How it showed.** A token with no namespace ran `import --from` on a team's base, or `commit` on a team's session. The team then deleted all that it had. After a collection it was still charged 8 MiB, which it could neither see nor free.

**Cause.** A new base takes the namespace of its caller's token, and a token with none may name any id. Each handler checked that the caller may see the source, and none checked that the source and the new base are in one namespace. A build `FROM` a team's base had the same gap.

**Fix.** One family keeps another's data only through a pin, and every pin is made by `pins::add`. That now refuses a pin between two namespaces, whichever call asks. A repeat of a key that an earlier release stored is answered before any pin is made, and existing pins stay. An import does not reach the refusal: it leaves such a `--from` out, since that changes only what is uploaded.

**What was rejected.**

| option | why not |
|---|---|
| Put the new base in the source's namespace | The admin could not find it by its name, since names and keys are per namespace, and the team could delete it. |
| Copy the files for a `commit` | A commit takes the same time for any size, and this one would read and write the whole tree on a server. `export` and `import` do that where the caller can see it. |
| Check in each handler | Three had forgotten it already. |

**What is left.** An admin can run a session with `exec --image` of a team's base. That goes through a proxy, and makes no new base: the team's `delete` of the base is `held`, and names the family that uses it.

**Test.** `scenarios/sessions/test_namespace_data.py`.
