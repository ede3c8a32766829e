# `exec` skipped a shard that had been a subscriber

Found by an outside check, by a model.

## How it showed

A named script ran on a publisher, and failed on its subscriber. Once the subscription was dropped or the publication narrowed, the same command
called the subscriber `done before`, though the script had never run there.

## Cause

[The earlier fix](exec-skips-a-subscriber.md) guessed that another shard's entry had come with a dump, wherever the table was not subscribed to at that moment.

## Fix

Nothing in the database tells the two apart, so `exec` refuses, and names both remedies. A mark that `exec` leaves on subscribers was rejected, since it would miss one that no command had visited.
One remedy was to delete the entry. A tester, a model, found that a publication in the other direction took the deletion back to the first shard, where the script ran twice.
Both remedies now add an entry (`cases/fixed/exec-remedy-runs-a-script-twice`).

An entry that names no shard, or a publisher's shard with the same name, is still taken for the database's own once the subscription is gone.
To doubt those would refuse every repeated script on every shard. That is open, and has no case.

## Test

`TestShardsThatAreAlike/exec_on_a_publisher`, and `cases/fixed/exec-skips-a-former-subscriber` with a real subscription.
The test used to expect `done before` for another shard's entry. It now expects the refusal, and `done before` after the remedy.

## Cost

If a database whose `cellmend.scripts` was published is loaded into a shard with another name, its scripts are refused there until an operator has said that they ran.
