# Creating a family in one shard

## The problem

A `create` made three commits, one of them in shard 0 to pin its base, and read the roster from the
store. Shard 0 thus took part in every new family, and held a pin for each.

## The design

A shard pins a base once, through a proxy family, and each new family pins the proxy in the commit that
makes it. A proxy is an ordinary family with one upload that stays open, so the rules for pins and their
collection are unchanged. Proxies first took ordinary family numbers, which changed the ids that users
see, so they are now numbered apart.

The hard part is names, which move, and deletion. A mirror with a time to live would put a clock into
the answer. Instead shard 0 lists a base's mirrors and revokes them first, under the base's lock.
Checking that list at the commit, with no lock, was considered: under steady creates some shard would
always have made a new mirror meanwhile, and the import would never finish. The price is that moving a
name or deleting a base waits for every shard that uses it.

The roster was read so that two copies of a call could not disagree about whether a new shard takes its
key. A shard now stores the largest count that it has acted on, before it passes a call on.
