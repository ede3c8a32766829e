# The undo of two restores locked a role out

Found by an outside check, by a model. A regression from b26867b3.

## How it showed

After two restores to before a role was made, a restore to after it left the role with no login.

## Cause

Each restore notes the logins that it takes away, and the second dropped the first one's notes.

## Fix

Notes pass from one restore to the next while their logins are still away.

## Test

`TestTwoRestoresCanBeUndone`.

## Cost

[A note that should have ended](undo-revives-a-revoked-login.md) outlasted further restores too, until that was fixed.
