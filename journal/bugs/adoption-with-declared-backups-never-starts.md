# An adoption into a group with declared backups never started

**Found by** a tester, a model.

**Seen:** `adopt` said that it was ready, and then never stopped the plain servers.

**Cause:** before it stops a primary, an adoption searches the replica's archive for later timelines, by turning its `archive-push` into an `archive-get`.
That kept options which only `archive-push` takes. And a declared repository has no stanza until the shard's first primary makes one, so a right command would have failed too.

**Fix:** those options are dropped, from an operator's own pgBackRest command too. A failed fetch from a declared repository counts as no such timeline, as one by a `restore_command` does.

**Cost:** a declared repository that is out of reach during the adoption is not searched.

**Tests:** `TestAPrimaryIsAdoptedIntoAGroupWhoseRepositoryIsStillEmpty`, a row in `archivecmd`'s table of commands, and the case of this name.
