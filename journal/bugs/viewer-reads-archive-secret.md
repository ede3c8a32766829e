# A viewer could read a key in `archive_command`

**Found by** an outside check, by a model.

**Seen:** the command's program was missing, and later a backend was killed. `history` then showed a viewer the whole command, with its key.

**Cause:** the guard reports a server's last fatal log entries as the cause of its end. The archiver's was among them, and its detail quotes the command.

**Fix:** entries from the archiver's sources are not kept for that, since they end only the archiver. Operators still get the archive's own complaint.

**Cost:** none.

**Not closed:** a viewer still sees a declared value that the server refuses and quotes.

**Tests:** `TestLastWordsNameTheCauseAndBlameOnlyTheData`, and the case of this name.
