# Two retirements at once stopped every shard that the hosts shared

This was found by a model that had not written the code. No release had it.

`retire --at-once` asked whether the shards could do without the host, and then ended its key. Two commands at the same time each passed, and both keys ended for good.
A shard with replicas on both was left with one of three, and needed a failover that accepts the loss of data.

Without `--force`, the command now drains the host first, though it does not wait for the primaries to leave. A drain is checked against the others and stored in one step, so the second is refused.

`TestOnRealProcesses/TwoAtOnce` shows it.
