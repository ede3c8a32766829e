# A shard's origin

Two kinds of loss had one cause: facts that must never change lived only in the stores, or nowhere. A shard's group, engine and share of the keys went with
the specs, and nothing told a fleet from an earlier one of the same name. Both now ride in the record, which every replica keeps.

- **Why the record.** Every release makes the next record from a copy of the last, so 0.2 passes an origin on without knowing it. Putting an id in `Identity` would have made
  guards refuse their own disks. Putting it in the store's mark would lose it with the store.
- **Where the id comes from.** `apply` draws one for the fleet, and puts it in each new spec. The first record takes it, with `since` 0. A shard that has none by its first commit
  under 0.3 takes one then, and `since` is that term.
- **When two records are unrelated.** Their ids differ, a missing one included, and either was made with its id, or each is from after the other's `since`. So a record from
  before an upgrade still matches, and one with no id from after it does not. The second clause also lets a shard go on whose first stamped commit was lost with its store.
- **Who is the stranger.** An agent whose cell's store is the old fleet's would take the new replicas for strangers. It also finds that the global store contradicts it, and refuses
  that. So an agent calls a replica lost only while its global store is up.
- **What is left.** A wrong `--key-shards` becomes part of the origin at the next term change, and no command corrects it.
