# The wait for a replacement began again at a restart

## Found by

An outside check, by a model: a drill that restarted a cell's agents just before a lost host's replica was due to be replaced, and a case that took 15 s in one run and 31 s in another.

## The causes

**An agent's clocks were only in its memory.** That held for a lost host (6 s, and then `replace-after`), for a hung follower (up to 15 s) and for one that keeps failing (15 s). Two such waits together break P1.

**A restarted replica had no fault that allowed its replacement.** A follower that hangs as it starts is due for a restart and for a replacement at almost the same instant.
If the restart came first, the new run was only `unreachable`, until it too had hung for 15 s. Its reading the same first bytes again also counted as progress, and set the clock back.

## The fix

An agent leaves the ages of its waits with the shard's other members, and renews that note every 10 s. An agent that has never seen the replica work reads it, and goes on from there while it sees the same cause.
A follower that has ailed for 15 s has the fault `restarts-failed`. Data that an earlier run had read only stops its clock.

Two other places for the time were ruled out. The cell's store would need wall clocks, and a write for each replica of a lost machine.
The primary knows how long a follower has been silent, but would count a power cut of the whole cell, after which the agents would replace every replica whose machine boots later than theirs.

The waits for a whole shard still begin again. The longest is 10 s, and P1 does not count them.

## An outage that had ended was counted

A model that had not written the code brought a follower back while its cell had no agent, and took it away again 12 s later. The next agent went on from the first outage's note, and replaced it after 3.5 s.
The primary now leaves the absence out of a note if the follower has spoken to it since, and an agent prefers the primary's note.
A follower that came back and never spoke to the primary is still counted as away throughout, for the 30 s that a note lasts.
