# A plain replica with the default server id stopped

An outside check, by a model, found it. The guard's own events had the id 1, and a replica drops events that have its id.

A reader's events now have the server's id, which a replica compares with its own. `TestASemiSynchronousReplicaWithTheDefaultIDFollowsAShard` has such a replica.

The first test passed without the fix, since it wrote too little for the feed to begin a second file. It now writes 20 MiB.
The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
Speed was not measured.
