# A lost host's replicas went to the worst machine of its cell

## Found by

The drill `full-fleet` [on 32 machines](../full-size-with-scatter.md), traced by a model. Of 225 replacements that broke P1, 214 were on one machine.

## Cause

That machine was losing 30 to 50% of its time, had been silent, and had been emptied of its replicas. When two hosts of its cell were destroyed, most of the others were overloaded.
Agents ranked a sick machine and an overloaded one alike, as unfit, and then chose the lightest. So it took 358 of 827 replacements, and could not be dialled for half a minute.

## Fix

Among unfit machines, one that is sick, or is starved and loses a fifth of its time, now comes last. A robbed machine that has so little to do that it is called well can still be chosen.
**That is what happened in [the next run](../full-size-with-scatter.md#the-simdb-fleet)**, so this is only half mended. The rest needs a longer memory of which machines have been sick.

## Test

`TestLostHostsReplicasGoToAnOverloadedMachineBeforeARobbedOne`, in internal/lab/sim. Without the fix the robbed machine took three of five.
