# A far site's lag read zero though writes would be lost

The docs admitted this, and a model's review listed it. Reading found five ways to a false zero.

| Cause | Now |
| --- | --- |
| Each batch brings all that the primary had as it was sent, so a replica was always level on its own word | The lag is zero only once a heartbeat has said that the primary is idle |
| After a cut it stayed zero until the primary was called silent, which a long `failover-after` puts off | It grows from the first late heartbeat |
| A cell's figure left out the replicas that did not answer, and hid that a restarted one knew nothing | Either makes it `unknown`, or a least |
| A replica that had not heard of the newest term was level with the old primary | Its lag is unknown |
| Up to 50 ms was rounded to `0.0` | Figures are rounded up |

**What is left.** If the link fails just as an idle primary takes a write, the site learns that only from the next missed heartbeat, within 0.6 s.
A lag that never reads zero would close that, but an operator who has stopped the writes waits for that zero. A promotion does not go by it.

The tests are `TestAFarReplicasLagIsNotZeroWhileWritesMayBeOnTheirWay` in internal/guard, and `TestAFarCellsLagIsUnknownIfAnyOfItsReplicasIs` in internal/console.
