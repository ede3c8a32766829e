# A drill put a slow store member's whole past down to a quiet fleet

## Found by

The small `discovery` drill, once, on crowded cores: `labels.quiet.records_read` was 26, against a limit of 0.

## Cause

Nothing read the stores. A drill asks each member for its counts since its start, waits 1.5 s, and subtracts the last reading. A member that had missed every
earlier reading was taken for one that had just started, so what it had served while the fleet was being set up fell into the quiet time.

The members were made to log each read. On one core beside 60 busy loops, a drill counted 228 reads in a cell whose log had them all outside the quiet time.
Stopping one member for the first 7 s gives 14. That the 26 had this cause is an inference: its run was not kept, and a member serves 2 to 64 reads at a start.

## Fix

A reading asks again, up to eight times, while a member that is under no fault is too slow to answer (lab/drill/meter.go). With that member stopped, the drill counts 0.
No limit or time of the drill has changed. A reading that is over 2 s late still takes in the drill's next fault, and fails it.

## Test

`TestAReadingWaitsOnlyForAMemberThatIsSlow`.

## Wrong guesses

That hosts had lost their leases and registered again, or that a late bootstrap had taken locks. Neither was seen in the quiet time of eight crowded runs.
