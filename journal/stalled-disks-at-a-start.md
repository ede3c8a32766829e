# Failovers for stalled disks while a fleet starts

## The question

On 32 machines, up to 29 primaries a run were deposed as `primary-disk-stalled` before any load began. On one machine, with 66 replicas on one real disk, none is.
What do the members' disks and machines show at that moment, when each machine has a disk of its own and starts 94 servers? Eight machines of 8 cores have that density.
