# A test read its socket beside the driver's own reader

Found by runs of the tests on crowded processors.

## How it showed

`TestADeposedPrimaryGivesOnlyTheAnswersThatItsModeAllows` gave up waiting for an answer, in 1 of 60 runs.

## Cause

This is inferred from pgx's source. After a write that takes over 15 ms, it starts a reader in the background, which can stay in a read. The test then read the socket itself, and missed what that reader took.
The product's one hijacked connection reads through pgx's own buffer.

## Fix

The test calls `SyncConn` first, as pgx asks. What it checks is unchanged.

## Test

The same test.

## Cost

None.
