# A deletion that waited for a new MySQL foreign key was not counted as its search

A tester, a model, found this. A migration with `foreign_key_checks` off made a child table, and filled it. A transaction's deletion of a parent had queued behind the `CREATE TABLE`.
The primary kept that parent's child, both followers lost it, and nothing said so.

The [locks that prevent that](mysql-cascade-meets-a-later-child.md) are taken before the server gets a command, and this one passed while there was no key.
The port now lists the running commands. When a statement with a foreign key is logged, it works their searches out again.
A command that begins between then and the commit finds the key among those that the port foresees.

The next tester lost a child in the same way behind a `RENAME`, of the child or of its parent (`mysql-table-renamed-while-a-delete-waits`).
Each write that runs while a rename is logged now counts as a search of every table, until its transaction ends. Counting only the known keys was tried first, and missed the new name.

The tester of that fix, a model, found that it lets a rename of any table fail two unchecked loads with error 1205, and that a new trigger or view opens the same hole.
Both are open. The fix stays, since an error is better than a silent loss. Counting again after every logged definition, and leaving out sessions whose checks are off, have not been tried.

That costs each command on a primary two short holds of one mutex, and such a statement waits for the port's map of definitions. We measured neither.
An unchecked write that itself waited for the key is still not counted. To count it would hold back every change of a parent for as long as any such command ran.
`TestAChangeThatWaitedForANewKeyCountsAsItsSearch` shows the fix.
