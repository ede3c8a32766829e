# Adoption broke an include that named the data directory by its whole path

## Found by

An outside check of backups and adoption, by a model.

## How it showed

After the cut-over `archive_mode` was off, with no fault shown. With a plain `include`, no server started.

## Cause

Settings from inside the data directory were taken to move with it, but such a path names nothing after the rename.

## Fix

`adopt` follows the include lines, and refuses one that the move would break: a whole path or an outside file's that leads into the data, or a relative one that leads out. It also refuses a main file there under another name.

## Test

`TestIncludesThatAnAdoptionWouldBreakAreFound`.
