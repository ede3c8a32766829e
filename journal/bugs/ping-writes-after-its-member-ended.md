# A ping wrote a file after its store member had ended

Found by a run of CI on crowded processors.

## How it showed

`TestAMemberOnAnOlderDiskCatchesUp` once could not empty a stopped member's directory: `directory not empty`.

## Cause

This is inferred from the code, since the failure did not repeat. Closing the peer port does not wait for its handlers, and a ping's handler creates a file.
A snapshot that etcd is receiving could do the same, but that test sends none.

## Fix

A ping creates its file under the lock that already kept the founding from being written after the end.
The first fix held that lock for every open. A member with a stalled disk then never ended, and `TestLeaderThatStillSendsHeartbeatsIsDeposedIfItIsSlow` hung.

## Test

`TestAPingLeavesNoFileOnceItsMemberHasEnded`.

## Cost

Nothing that was measured.
