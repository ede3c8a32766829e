// Package orders keeps a copy of the operator's orders on the hosts, and reads those copies back.
//
// Orders are holds, and specs with their modes. The stores may all lose them: be emptied, or
// go back to old images. Hosts have the shards' data, so their disks are the ones that last.
//
// An agent gives each host of its cell every hold, and the specs of the shards that are placed there. It signs
// the copy, so a host can withhold orders but not invent them. Before its first repair of a shard, an agent asks all
// of that shard's hosts, in any cell. The newest version of each order wins, as it does among the stores.
package orders
