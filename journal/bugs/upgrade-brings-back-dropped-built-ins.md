# A major upgrade brought back what was dropped from `template0`

A built-in object that had been dropped from a database and from `template0`, such as PL/pgSQL or a mapping of text search, was there again after `cellmend upgrade`, with no word.
The model that [made `template0` the yardstick](upgrade-undoes-changes-to-built-ins.md) had listed this as a known issue.

The primary now makes a cluster with the old programs before the fence, and whatever that has and `template0` lacks is refused by name. Only what is absent counts, since minor releases define some objects otherwise.
Imported collations are left out, since they vary with the operating system. Within the pause this costs one count, unless the counts differ.

To drop the objects again in the new cluster would take a statement for each kind, and the new version may have built others on them. A bare refusal would be for ever, since most can't be made again.
So an operator can accept their return, with `dropped_built_ins` in `cellmend.expendable`.

With PL/pgSQL gone from `template0`, the check for later changes there had no start, and passed everything. It now takes the new cluster's.

`cases/fixed/upgrade-brings-back-dropped-built-ins` shows both.
