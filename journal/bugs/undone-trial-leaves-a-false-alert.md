# A trial that was undone left an alert that never ended

## Found by

CI, where `TestDeclaredSettings` failed once on a machine whose hypervisor took 59% of the processors.

## How it showed

After a failed trial of `shared_preload_libraries: absent`, the trial's follower said that it ran on an earlier copy of its settings, and blamed a
harmless change to `work_mem`. Its shard stayed degraded until someone restarted it. On crowded cores, 2 of the 3 runs that got that far showed it.

## Cause

The trial was undone while a start with the library was failing. The guard then tried the copy of its last files, which worked only since the
library was no longer declared. The alert ends when the files are corrected, and they had nothing to correct. A slow machine widens that moment
to most of the time between two starts.

In the same moment the guard could put the failure down to a library that its machine had lost, since it compared the corrected settings with
those that it last ran with.

The first guess, a repair that was put off because the machine was starved, was wrong.

## Fix

The guard notes the declaration and the files that each start was given. If either has changed since, it starts on its own files and not on the
copy, and does not blame the machine.

## Cost

If the settings change in that moment and are still wrong, the fallback can come one try later. A promotion that meets this fails, and is tried again.

## Test

`TestSettingThatIsCorrectedWhileAStartFailsLeavesNoComplaint` in internal/postgres.
