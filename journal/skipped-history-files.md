# A skipped timeline's history file that the archive has already

After a waiver, the new primary may have missed a term that archived its history file. It offers its own small file for that number, the archive refuses it, and the file is set aside with an alert.
An outside check, by a model, gave that as a lead.

It is left so. A restore needs some file of that name, since `findNewestTimeLine` stops at the first that is missing, and either will do: the newest timeline's own file gives the whole ancestry.
`TestArchiveRestoresEveryWriteAcrossTermChanges` restores every row from an archive that has such a file. But a refusal does not prove that the archive has one, and to take it so could end every restore before the newest timeline, with no error.
