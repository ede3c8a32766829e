# A simdb replica took keys of other shards

## Found by

The manual, which admitted it.

## How it showed

A write at a replica's own port was acknowledged whatever its key. The gateway and the Go client then looked for that key in another shard.

## Cause

Only clients applied the rule that places keys.

## Fix

A serving primary refuses a key that names another shard, or that hashes to another slot than its record's. A shard that was added after the first apply owns no slot, and takes only
keys that name it. A stray key that it holds already can be deleted. A `DEL` of any other is refused too, since its answer of 0 would say that a live key does not exist.

A record that 0.2 committed does not say how keys are divided, so such a shard takes plain keys until its next term.

## What was tried before

0.3 had this refusal for a time, and took it out: a program that finds a primary by writing one plain key to each replica then reported a sound shard as down. No fix can keep such a program.
It needs `SET k` at shard A to succeed whatever state the others are in. If `k` hashes to B, then either A must tell B before it answers, or each read at B must ask every other shard.
So the choice is between that program and a write that is acknowledged and can't be read. 0.4 chooses the refusal, whose message says what to write instead: `{@SHARD}k`.

## A wrong count of key shards

After every store is lost, `apply` asks for `--key-shards` if no record says it. A wrong answer hid keys for good.

| Option | Why not |
| --- | --- |
| Refuse if any sampled key does not fit the count | Stray keys from before this fix would refuse the right count. |
| Sample only the shards up to the count | A divisor of the true count fits all of their keys, and hides the other shards'. |
| **Sample 200 keys of every shard, and refuse if another count finds more of them** | Chosen. The refusal names that count. With a tie and a silent shard it refuses too. |

## Cost

One hash for each request at a primary. It was not measured. The two fixes added about 230 lines, and removed 8.

## Tests

`TestAKeyThatNamesAnotherShardIsRefused`, `TestAKeyThatHashesToAnotherShardIsRefused` and `TestApplyAsksForWhatOldRecordsDoNotSay`.
