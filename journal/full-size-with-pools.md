# The full fleet, with quicker promotions, pools and gated commits

## The questions

One machine of 32 cores can't answer these, since it has no network between its replicas, and carries a fifteenth of the load.

1. What share of the writes do 1,000 shards on 32 machines acknowledge as the load rises to 120,000 a second, beside the release and plain servers on the same machines?
2. Do gated commits and pools raise that share?
3. Do the quicker failovers of one machine hold at that size, and do 200,000 pooled connections work at all?
