# Limits of promotions and restores that no fix reaches

**Found** by the manual, which admits each. These are arguments from the code, and none was run for this entry.

**A region that is cut off goes on acknowledging writes.** It can't tell the loss of its site from its own isolation. To stop in the second case it would have to stop in the first,
and then a site's loss would stop commits. A group that wants that trade has `policy: cross-region`. The same holds until the first message arrives after its return. Those writes are set aside, not overwritten.

**A site's lag can read zero while writes are on their way.** No report can know of a write that was made after the last message. A restart used to reset the lag, and now shows `unknown`
([site-trusts-deposed-primary](site-trusts-deposed-primary.md)). `region promote` says `loses nothing` only if the answers cover the record, whatever the lag.

**A group's restore can keep work that spanned shards on only some.** cellmend has no transaction across shards, so nothing in two logs says that two commits belong together. Separate plain servers do the same.

**Undoing a restore misses the last moment before its fence.** A fenced primary archives nothing more. A time in that gap is refused, not answered with older data, and the writes stay in the old data.

**A restore by hand can end early just after a change of primary.** A plain PostgreSQL does that recovery, and takes the end of the archive for the end of the log unless it is given a time.
A new primary switches its segment at once to keep that gap short. `cellmend restore` checks for it.
