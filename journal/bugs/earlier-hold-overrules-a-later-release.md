# An earlier hold or release overruled a later one

Found by an outside check, by a model.

## How it showed

With an agent down, `hold` took 4.5 s. The operator interrupted it, and `release` succeeded. The hold then came back for good, and a killed primary was not failed over.
Likewise, an agent that was paused in a `release` lifted a later hold as it resumed.

## Cause

An agent that met a newer order gave its own again above that, to overrule an earlier one from a fast clock. It could not tell that from a later one.

## Fix

An agent first asks the others for their holds, and then gives its order once. If a newer one still turns up, it says so. The command tries again, up to three times, so an interrupted one does not.

An outside check then paused the agent in that first round, and its order overruled two later ones. An agent that has taken over a second to get that far now asks again, and refuses the order if another has come
(`TestAnAgentThatIsPausedBeforeItGivesAHoldOverrulesNoLaterRelease`, and the case `paused-release-lifts-a-later-hold`).

An interrupted command can still take effect late, once, if its agent is paused before it has read the request, or while it reads the stores.

## Test

`TestAHoldThatIsStillSpreadingDoesNotOverruleALaterRelease` and `TestACommandThatStillRunsGivesAnOvertakenHoldAgain`, and the cases `interrupted-hold-outlasts-its-release` and `paused-agent-releases-a-later-hold`.

## Cost

An order takes one more round among the agents before it has any effect. An older command does not try again, and tells the operator to.
