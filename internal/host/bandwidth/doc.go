// Package bandwidth divides the fleet's limits on copies and rewinds among those that are under way.
//
// Each limit is kept by one host: a host's own by itself, and that from one cell to another by the first host of the
// receiving cell that answers. A receiver asks its own host several times a second, which asks the other keepers, and gets
// the least of its shares. The fewer sound replicas its shard has, the larger they are.
//
// Nothing is stored, and nobody waits for a keeper. A share that is not asked about lapses.
package bandwidth
