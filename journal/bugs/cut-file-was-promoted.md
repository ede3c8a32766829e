# A standby was promoted an instant after a table's file had been cut

`TestAStandbyThatLosesWhatFollowedItsCheckpointCannotLead` promoted such a standby in 3 of 72 runs, with the race detector and twelve copies on four cores. Clients could then have missed rows.
The project's soak found it, and a model traced it. `de423988` and `1cc90d75` have the bug.

## Cause

A flaw counted only if a second reading showed the very same one, since one reading can overlap a write. In each of the three runs the first reading found the file short.
The server then wrote one of its buffers far beyond the cut, so the second found the right length, and pages of zeros. The flaws differed, and both were dropped.
A routine reading would have come back to the file. A promotion, a copy or a release took it for sound.

Two more holes of that kind were found by reading the code, and have no test:

- A file that was short when it was divided into parts, and long again when its length was judged, had its new parts left unread.
- If the second reading stopped at its limit of flaws, the parts that it had not reached were dropped.

## Fix

A part is read until each of its flaws is gone, excused by the log, or found twice in a row. After eight readings the check fails, and so does whatever waits for it.
A file's last part is read up to the length that was judged.

`TestAStandbyWithAFlawThatKeepsChangingCannotLead` failed in both runs without the fix.
