# A promotion could wait for WAL that the driver had taken

## Found by

A new test of the engine's, run in five copies on crowded cores, by a model. No release had the bug.

## How it showed

About one promotion in a hundred ended with `nothing moved for 10s`. That run left no stacks, so the cause below was found by reading, and then shown by a test of its own.

## Cause

To save wake-ups, the relay had begun to read its socket directly. The driver, pgx, reads in the background once a write has taken 15 ms, and that read goes on waiting after the query has ended.
It then took the first bytes of the stream. The relay checks the position and the checksum of all that it takes, so it could only wait or fail.

## Fix

The relay calls the driver's `SyncConn` before it takes the connection over, as the driver's manual asks.

## Cost

A WAL sender refuses the query by which that ends a waiting read. So after such a slow write the relay connects again, 50 ms later.

## Test

`TestARelayLosesNothingToTheDriversBackgroundReader`, in `internal/postgres/stream`. It failed in four runs of five without the fix.
