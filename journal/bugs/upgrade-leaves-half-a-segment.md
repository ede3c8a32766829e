# After an upgrade from 0.3, a script's half copy stayed in the archive

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** A shard archived with a script that copies in place. Its primary died in a copy, and the half file stayed. Under 0.3 the next primary completed it.

**Why.** Such a command is spared the new refusal, but only plain copies were still completed.

**The fix.** For a spared command, the primary again completes a file that is a beginning of its own, in any folder that the command or its script names. The command still decides whether the file is archived, since it may do more than copy.

**Cost.** Each segment is read once more for such a command. Not measured.

**Test.** `TestHalfACopyThatADeadPrimaryLeftInTheArchiveIsCompleted`.
