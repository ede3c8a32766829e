# One list of a shard's breaks

A break is a restore, or a promotion or waiver that may have given writes up. Its readers each had their own evidence.
Sessions went by the record's cause and forks, slots by one term, and a restore by a note in the archive's mark. Each missed cases that another saw.

**The decision.** The record lists them, and all read it through `shard.Breaks`. An entry has the term, the index from which the log went on, and the time.
The record is the right place, since it is written in the break's own commit, and outlasts the loss of every disk.

- A restore that is cut short is listed by the term change that goes on from its log.
- Agents of `92c9a090` keep no list. Their forks, and a waiver or restore in the latest record, count as breaks, and the next commit lists them.
  The latest lossless promotion stays in the list, so that its fork is not taken for one of those.
- The list has 16 entries, and the oldest two are merged into a range. A restore to an outage within that range is refused.

**Not taken.** A comment in the timeline's history file would reach the archive, but the server writes that file at a promotion.
Refusing every outage that is not known to be lossless would refuse those before each ordinary failover of `92c9a090`.

The archive's mark keeps its copy, which goes into backups and so outlasts the record. The forks stay a field of their own, since guards of `92c9a090` read them.

**Consent.** Each lossy command sends what it showed: the term, the replicas and the longest log, or the prepared data. The agent checks that before the lock, and on the answers to the fence.
A restore still has its own steps 2 and 3, and shares the lock, recheck and commit.

## In the simulation

Seeds from 1,000,000,000,000 have operators who restore, promote and waive, and think for up to 5 s first. Lower seeds keep their scenarios.
simdb has no backups, so a stand-in installs a log of the right length with no data. Which data a restore holds is left to the tests on PostgreSQL.

The first 10,000 found one fault. A global store that was emptied within a second of a new era, as the promoting agent died, was refused for good, since no cell knew of that era.
The agent now tells its cell before it fences anything (`TestACellKnowsOfAnEraAsSoonAsItIsBegun`).
