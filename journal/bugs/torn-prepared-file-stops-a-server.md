# A torn file of a prepared transaction kept a server from starting

Found by CI, in `TestAPreparedTransactionsFileIsMissedOnlyWhileItIsNeeded` on PostgreSQL 18.

## How it showed

A standby stopped with `incorrect size of file "pg_twophase/…": 0 bytes`, and the test waited for it in vain.

## Cause

There are two.

- PostgreSQL has a race. For each record of running transactions, replay reads the file of every prepared transaction that holds an exclusive lock, and takes no lock for that (`StandbyTransactionIdIsPrepared`).
  A restartpoint creates that file before it writes it. Replay that reads it in between ends the server. With each of the checkpointer's writes delayed by 0.3 s, that happened in 2 of 2 runs.
  The agent starts the server again, but the test had no agent.
- A server that ends amid a checkpoint, in that way or any other, leaves the file empty. The guard removed it only if the transaction had begun after the checkpoint before. Otherwise no server started on that data, and it took a whole copy.

The first guess was that a copy had caught the file half written. The copy was over long before.

## Fix

Before a start, the guard also removes a file that is not as long as its header says, if the `PREPARE` is in the log that will be replayed. Any other torn file is still damage.

The race is PostgreSQL's, and costs a standby a restart. The tests' `settle` now starts the server again as an agent would, after this one error. Any other exit fails the test.

## Test

`TestRestartOnATornFileOfAPreparedTransaction`, which fails without the fix.

## Cost

A start reads each such file, and reads its log once more for each that is torn.
