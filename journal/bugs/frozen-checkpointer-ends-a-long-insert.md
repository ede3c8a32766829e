# A long insert got no answer under a frozen checkpointer

Found by an outside check, by a model. It was listed as a known issue with no known cause, and is no bug.

## How it showed

A case freezes a standby's checkpointer, moves the primary there, and inserts 1.5 million rows as its set-up. On crowded processors that insert lost its connection, on `8501e6a8` too.

## Cause

The history shows a term change for `primary-unusable` 4.2 s after the switchover, because `the process "checkpointer" is frozen`. A primary that can't make a checkpoint is meant to be moved.
The insert was still running then, and was ended with its session. The case needs processors on which the insert takes less than those 4 s.
