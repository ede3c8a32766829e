# Stores' members on old disks

[A term was committed twice](bugs/term-committed-twice.md), since raft lets a member vote that has forgotten what it acknowledged.

## Options

Only the last was built. The others were ruled out by argument.

| Option | Why not |
| --- | --- |
| A rebooted member waits for all the others | One machine that stays down after a power cut would stop the store for good, and `vouch` with it. |
| Replicas always rule out a later term, whatever the store | A shard with one dead machine would wait for an operator after any reboot of a follower, though the store had never blinked. Excluded followers and stand-ins would be of no use. This is kept for external stores, which offer nothing better. |
| An agent trusts a store that it has heard without a gap | It rests on a clock, and a paused machine sees no gap. |
| Reopen after every power cut | Every shard would then need its observers and every cell's store, even with all members back. |
| Seal a doubted store as a restore does | Agents take a restored store for the operator's choice, so a lost region's store would come back to life after a power cut. |
| Filter raft's votes by the candidate's log | etcd gives no hook. Starting only the longest logs has the same effect. |
| **Check if possible, and otherwise reopen** | Chosen. Reopening already gives new terms, revisions and identities, and brings holds and specs back. |

The witness is in `/dev/shm`, which needs no flag, and which a unit and a pod can both write. The kernel's boot id would miss a volume that is rolled back with no reboot.

The first rule for external stores asked for a majority of the cohort. That would have stopped a failover when a cell with half of the members is lost, so it asks only for sets that meet.

## Cost

cases/fixed/stores-return-from-a-power-cut has three machines on loopback, with simdb. These are single runs on four busy cores, from the first boot to the first write.

| After the power cut | Before | Now |
| --- | --- | --- |
| All three return | 1.0 s | 1.5 s, with no reopening |
| The third returns 10 s late | 11.2 s | 11.3 s, with a reopening |
| The third stays down, with `trust-reboots` | 1.2 s | 5.0 s, with a reopening |
| The third stays down, by default | waits for `vouch` | the same |
| One machine is dead, and a follower's then reboots with its member of the store | 2.5 s | **waits for the dead machine, or for `vouch`** |

The last row is the price. What is left running sees exactly what it sees in the bug, so no rule can go on there and be safe.

A store of one member is reopened after each reboot, and once at its upgrade. With an external global store the last row's wait applies wherever that store runs.

## The simulation

Of 500 seeds from 3000000000000, 54 fail without the mark, with a term reserved twice. Without the rule for external stores 17 fail, and the first eight have a term with two records.
With both rules, 72,000 fresh seeds were run, in 22,330 of which the store lost a committed term. The aim was 200,000. None lost a write or gave one term two records, and one failed:
in 3000001069521 an external store went back to a lock whose holder had stalled just before its commit, and that committed term 2 after the forgotten term 3. That is open. The run stops there, so it does not show whether a write is then lost.

Two early failures were the simulation's own. It expected a shard with an external store to go on in the last row's state, and it let a member from before a restore vote, which real members refuse.
A simulated store has no members, so the simulation tests what agents make of the mark. The members' own rules are tested only on real etcd.

## What a tester then found

A model that had not written the fix found four bugs in it, on real processes. Each has a case in `cases/fixed`.

| What happened | Cause | Fix |
| --- | --- | --- |
| A store that had been replaced rebooted while it was cut off. It then closed its successor, and with `trust-reboots` 100 acknowledged writes were lost. | A precaution took its epoch from the clock, and so outranked the restored store and its terms. | A precaution takes the next epoch. |
| A volume that was rolled back in place had a term committed twice, and a plain restart could count as a reboot. | The witness had leading zeros, and was read as octal. | It has spaces. |
| A shard stayed down with both followers proven, and `vouch` found nothing to do. | The word was needed only for the store's disks. | `vouch` offers it for an exposed shard that is down. |
| A member whose network came up late had a sound store reopened. | It gave up waiting after 30 s. | It waits for as long as it reaches no majority. |

Ranking stores by their last restore would have kept the successor open, but the old store's terms would still have been the higher. Asking every cell after a precaution would have ended `vouch` for a lost cell.
The price of the next epoch is that a store which has forgotten an earlier precaution can take the same epoch again. No term is committed in it until the replicas have ruled out a later record, or an operator has given a word.
