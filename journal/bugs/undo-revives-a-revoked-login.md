# The undo of a restore brought back a revoked login

Found by an outside check, by a model.

## How it showed

A restore removed a role. It was made again with the same password, and later dropped or barred. After an undo of that restore it logged in, and the command did not name it.

## Cause

The restore's note said that nobody had revoked the login, and outlived the later revocation.

## Fix

A role that was made and dropped leaves no trace in the catalog, but it does in the log. Each commit that touches a role has an invalidation with the hash of its name.
Each replica reads its log for those while it has notes, ends the notes that they name, and stores how far it has read. If some of the log is gone unread, all notes end.

## What was rejected

Ending a note as the role appears would reach only the replicas that run then. With no notes at all, every undo would lock out the newer roles.
A search of the records for the name would miss compressed pages and deletions.

## Test

`TestAnUndoBringsBackOnlyTheLoginsThatNobodyHasTouchedSince`, and the case of this name.

## Cost

Two new fields in the ledger. Notes that `8501e6a8` made lack the hash, so an undo of its restores gives the newer roles `NOLOGIN`, and names them.
While notes last, each replica reads its log once more.
