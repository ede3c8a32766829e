# An operator's word counted for a disk that was plainly old

## Found by

A model that had not written the code, before any release had `cellmend vouch`. `cases/fixed/old-disk-is-vouched-for` shows it.

## The causes

A group had `trust-reboots`. Its primary and one follower lost power, and the follower came back with its data put back from an image. The shard went on from it, and lost 26 or 27 acknowledged writes.
The operator's word was wrong, but the fleet had the evidence to refuse it.

- **Nobody compared the data with the promise directory.** That lies outside the data, so it had the boot id of a later run, or a later token.
- **The recheck dropped its own finding.** It shows each member the others' marks, and the follower answered that it had gone back. But the cover was judged on the answer to the fence.
  The follower was thus refused only if a mark had reached it earlier by another path.

## The fix

A replica that starts unproven compares the two copies of its promise, and the recheck keeps what a member then says of its disk.
A power cut between the two writes of one save looks like old data too. That member can't be vouched for, and its shard waits as it does by default.
To write the two in turn would close that gap, and add a sync to every failover.
