# An interrupted join kept a store's member from being replaced

**Found by** an outside check, by a model.

**Seen:** a replacement died between being added and first running. Every later try at another address failed with `not enough started members`, so the store stayed on two of three.

**Cause:** a joiner found its old self by its name or its own address. etcd names a member only once it has run.

**Fix:** a joiner also removes a nameless member whose address is that of no configured member.

**Cost:** none.

**Tests:** `TestAMemberJoinsThoughAnEarlierTryElsewhereNeverRan`, and the case of this name.
