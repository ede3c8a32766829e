# One large row ended every reader of a MySQL shard's log

Found by an outside check, by a model.

## How it showed

After an `INSERT` of 40 MB, `mysqlbinlog` lost its connection at that event, on every replica. The recovered server had none of 101 rows, and the pipeline's `mysql` exited with 0.

## Cause

The port wrote a packet of up to 16 MiB in one step. TLS cut that into records, and the socket took 8 MiB of those in its queue for a peer that had stopped reading.
The first guess was the plain server's `max_allowed_packet`. Raising it changed nothing.

## Fix

The port writes 32 KiB at a time, each once the client has taken what came before.

## Test

`TestAConsumerGetsAnEventThatIsLargerThanThePortQueues`, and the case of this name.

## Cost

None was measured.
