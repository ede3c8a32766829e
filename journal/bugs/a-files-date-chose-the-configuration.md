# A file's date chose the configuration

The model that built [joining](../joining.md) named this risk, and it was mended by a model that had not written the code. No release had it.

A part preferred its own file if that was dated after the publication. With a skewed clock or `cp -p`, an edit was ignored, or an old file came back.

Now only content counts. Parts report the digests of the file that they started from and of the one on their disk, and a publication lists all those that it replaces. Any other file is a later edit.
The cost is that a part which was down, with a file that no other part had, keeps it until the next publication. `status` names that part.

A publication that heard from no agent within a second was also sent all the same, without the revocations and replaced files of the one before. It is now refused.

`TestAnEditedFileWinsUntilTheNextPublicationAndAnOldCopyNever` and `TestOnRealProcesses/Publication` show the choice.
