# Three tests failed once each on crowded processors

This is open, and has no case.

## Found by

`.ci/run` at eaa83d2, and beside it `make test` on two cores as an ordinary user at f15e612.

## How it showed

| Test | Run | Failure |
| --- | --- | --- |
| `TestAnArchiveLibraryGetsNoSegmentUntilItHasAQuorum` | `-race` | The guard took its server for hung during a base backup, and ended it. |
| `TestGateway/logical_slot` | two cores | A failover that it expects did not come. |
| `TestAGatewayGivesUpOnAPortThatTakesNoRepeat` | two cores | Its read timed out after 60 s. |

A fourth filtered a socket, which that kernel allows only root. It is now skipped there.

## Why it stays

The first was most likely [a fault of the server's clock](working-server-taken-for-hung.md), which is fixed. The others were not traced. The second may be a pause of 2 s that the agents rightly waited out on such processors.
