# Vouching for disks after a power cut

## The problem

After a power cut of the whole fleet with two cells of three back, 12 of 12 shards stayed down. A database that uses Raft would have served.
A reboot empties the witness, and [a disk that was put back looks the same](bugs/waits-with-all-the-data.md). Raft assumes that no disk is put back, and P5 does not.

## Evidence that was looked for

It would have to tell the disk at the power cut from an image of a moment before. So it must advance with each acknowledged write, and lie outside the image. None of these was built or timed.

| Evidence | Why it does not do |
| --- | --- |
| A TPM's counter | Raised once for each boot, it misses an image from the same boot. Raised for each write, it is too slow and wears out. A virtual TPM is often part of the snapshot. |
| A drive's own counts of bytes written or power cycles | They are coarse, other programs move them, and a virtual disk has none. A restore in place leaves them plausible. |
| A volume's serial number, or a VM generation ID | A change shows a restore. No change shows nothing, as with a snapshot of LVM or ZFS. |
| A note of a clean shutdown | A power cut leaves none. |
| The time of the last write, beside the other members' | It bounds the loss by the clocks' error, and does not rule it out. |
| A position in the cell's store, kept up to date | The last writes come after the last note, and the store may share the image. |
| A third member in every write | That works, and is `k: 2` with a cohort of five. |

So nothing proves a disk, and by default a shard still waits. Some evidence does show that a disk is old, and that is used: [a promise directory that is ahead of the data](bugs/old-disk-was-vouched-for.md), a record that lists an earlier run as synced, and a mark of an earlier run.
It is only a best effort. A record need not list every member, and marks are in memory, so an image from the present term is not noticed once every machine has rebooted.

## The choice

The operator's word raises an unproven answer to a proven one, in the cover of a term change and nowhere else. [The protocol](../docs/protocol.md#vouching) has the rule.

- The word could have gone to the guard, which would then call itself proven. A wrong word would then spread to confirmations and reopenings, and no history would show which term rested on it.
- `trust-reboots` could have been part of the record's policy. That changes only with a term, so it could not be set while the shard is down.
- Evidence of an old disk could have marked the replica as having lost data. That would change what the default does, for no gain: such a replica must catch up anyway.

## Results

`cases/fixed/majority-returns-from-a-power-cut` has the figures for any build. With three PostgreSQL shards and two cells of three back, all waited until `cellmend vouch`, and took writes 0.5 s after it was begun.
The mutants `vouch-unasked`, `vouch-old`, `vouch-recheck`, `vouch-directory` and `vouch-empty` each take one condition out.
