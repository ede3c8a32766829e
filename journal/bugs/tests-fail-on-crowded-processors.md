# Three tests failed once each on crowded processors

They failed in `.ci/run` at eaa83d2, and in `make test` on two cores as an ordinary user at f15e612.

| Test | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| `TestAnArchiveLibraryGetsNoSegmentUntilItHasAQuorum` | Under `-race`, the guard took its server for hung during a base backup. | Most likely [a fault of the server's clock](working-server-taken-for-hung.md). | The product was fixed. |
| `TestAGatewayGivesUpOnAPortThatTakesNoRepeat` | Its read timed out after 60 s. | It ignored that its socket filter was refused, which this kernel allows only root. | It went with the gateway's reports, which it tested. |
| `TestGateway/logical_slot` | A failover that it expects did not come. | It froze the primary for a fixed 2 s, and then demanded a new term. | The test was wrong, and is replaced. |

## The frozen primary

The product stretches its wait for a silent primary when processors are short, by design. On two cores that other labs were also using, a frozen primary was replaced after 3.3, 2.0, 2.5 and 2.9 s.
With twelve busy loops added, that was 5.3, 17.3, 3.5 and 2.7 s. These times include a poll of `status`. So a primary that thaws after 2 s may rightly keep its term.

The test is about a slot's consumer, and now keeps the primary frozen until the term has changed. What it also showed, that 2 s is enough where processors are not short, is now asserted in the simulation, at five phases
of the heartbeat, by `TestAPrimaryThatIsPausedForTwoSecondsIsReplacedMeanwhile`.
