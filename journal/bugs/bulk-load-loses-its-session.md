# A bulk load on a slow disk lost its session

One `INSERT` of 7 to 10 GB lost its connection in [three runs on one machine](../figures-against-1cc90d75.md#a-heavy-shard), which kept no logs. A model found that while it took figures, and another traced it.

It put a shard on a loop device that writes 50 MB a second. With `590aa022`, a load of 2.2 GB lost its session after 11 s, with no failover and no word in any log.
A primary ends all sessions once it has had no lease for 3 s, so that one which has been deposed does not hold its clients. But the lease comes with the followers' fetches, and a follower
fetches again only after its sync. The load's own pages held those syncs up. That rule is older than `1cc90d75`, so we infer that the release's one pass was chance. We can't show that the three runs had this cause.

| Option | Verdict |
| --- | --- |
| Wait longer. | Clients of a primary that is cut off would wait longer too, and any limit is some disk's. |
| Have followers fetch while they sync. | It changes a round of the protocol. Not built. |
| Ask the followers whether the term stands, in the last half of those 3 s. | Chosen. That question waits for no disk. A yes keeps the sessions and gives no lease, so nothing more is answered than before. |

MySQL's port has the same rule, and the same fix. A PostgreSQL primary now logs that it has ended its sessions.

Each of these is one run on that device and two crowded cores. The stores shared the device and were down for much of the time, so no failover could be made. No load got to its end.

| Build | The session |
| --- | --- |
| `590aa022` | was ended after 11 s |
| with a check of 1 s | was kept 17 times, and ended after 2 minutes, when one check failed |
| with a check of 1.5 s, whose yes outlasts one failure | was kept about 30 times, and ended after 3 minutes. The primary had logged nothing for half a minute, and a follower's fetch had timed out. Why is not traced. |
| the same, with a load of 1 GB | was still open when our limit of 5 minutes ended the run |

A load of 6 GB on the machine's own disk passed with the fix, and one of 5 GB without it.

A model that had not written the code then tried PostgreSQL and MySQL, each with `reads: confirmed` and `reads: lease`, once for each of six faults: a one-way cut in either direction, a frozen primary,
frozen followers, stalled disks on both followers, and such a stall followed by a cut. It found no stale read or lost write. Under the stall the sessions were kept, and unanswered once the lease was over.
A cut alone ended them within 3.2 s, but one that followed the stall only after 7 s.

That was because a yes came once in 3 s, and lasted for two renewals. The question is now asked four times a second while there is no lease, and the sessions end 3 s after the last yes.
It costs those questions, and only while the followers' disks stall. The slow device was not tried again.

`TestClientsOutlastFollowersThatFetchNothingUntilTheTermIsInDoubt` shows the rule.
