# The dashboard and `status` gave wrong counts, and two verdicts at once

An outside check of the dashboard, by a model, found these. The tests are in internal/console.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a cell's agents dead, a shard's tile was degraded and its panel healthy | The panel took a replica's own answer for an agent's word that it has no fault | Healthy needs an agent in each replica's cell | `TestAShardsOwnReportAgreesWithTheOverviewWhenACellHasNoAgent` |
| After a host's loss: five "observers", and "10 of 15 healthy" with no fault | A replaced replica stays registered until its host returns | It has the role `replaced`, and no count or metric takes it in. Its agent says whether it is still wanted, so a dead observer degrades its shard before its fault is raised | `TestAReplacedReplicaIsNotCountedButADeadObserverIs` |
| A restarted agent counted 8 of a dead cell's 10 replicas, and denied that an observer existed | Only that cell knows its observers, and the agent had lost its last digest | It asks the other agents for theirs. If none has one, the count is marked as a least | `TestARestartedAgentKnowsTheObserversOfACellThatIsLost` |
| "Store up" above "3 of 3 members down" | A member's no from the outage outlived it | A no counts only from an agent that has found the store up since before it asked. A store is unknown while its members contradict its agents | `TestAStoreIsNotUpWithMostOfItsMembersDown` |
| One shard was both `primary-dead` and `primary-restarted` | While the global store is down, an agent with no news looks only every 10 s | Agents give the age of their evidence, and the newest names the fault | `TestAShardHasTheOneFaultThatWasLastSeen` |
| `there is no shard`, of one that was on the map | The agent had read no store, and the map came from the others | The shard's report comes from them too | `TestAnAgentThatHasReadNoStoreShowsAShardThatTheOthersKnow` |
| A dead primary had "no write quorum" | An unheard primary was taken as sound, so its followers got the blame | The reason says that they can't reach it | `TestALagIsKnownOnlyOnPresentWordOfThePrimarysLog` |
| Find counted 25 of 40 replicas, and names broke across lines on a phone | It left out the replicas of matching shards, and cells could break anywhere | It counts all, and a wide table scrolls | `TestTheDashboardShowsTheAgentsVerdictsOnReplicasWithNamesWhole` |

My first guess was to take a lost cell's observers from the shard's spec. A spec names only the cohort.
