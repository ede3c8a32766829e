# The dashboard understated a pause, and hid a dead host or agent

## Found by

An outside check, by a model.

## How it showed

"Writes paused" gave 7.5 ms for a pause of 1.1 s. A dead host's page looked normal. The tab's title said "0 open faults" with the agent gone. An agent with no store said that no shard had had a primary.

## Cause

The pause was timed from the agent's suspicion. The other three took a lack of news for good news.

## Fix

The pause runs from the replicas' last sign of writes. A host's page says that it is down, the title says STALE, and such an agent says that it does not know.

## Cost

None.

## Test

`TestTheHistorySaysHowLongWritesPaused` in internal/lab/sim. In internal/console, the browser's tests and `TestAnAgentThatStartsWithNoStoreDoesNotDenyThatShardsHavePrimaries`.
