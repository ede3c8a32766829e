# MySQL adoption dropped the optimizer's switches

A tester, a model, found it. `optimizer_switch` was listed as bearing only on speed. But older applications set `derived_merge=off` so that a `GROUP BY` over an ordered subquery
gives the first row of each group, and without it they get another. `information_schema_stats_expiry=0` was dropped too, and a table's next `AUTO_INCREMENT` value could then be read a day late.

A shard now keeps both. Several lines of `optimizer_switch` add up, as they do in the server.

`TestDataMeansTheSameInAShardAndAfterIt` shows it.
