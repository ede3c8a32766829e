# A plain replica with the default server id stopped

An outside check, by a model, found it. The guard's own events had the id 1, and a replica drops events that have its id.

A reader's events now have the server's id, which a replica compares with its own. `TestASemiSynchronousReplicaWithTheDefaultIDFollowsAShard` has such a replica.

Speed was not measured.
