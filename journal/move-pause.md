# The pause of a planned move, and a promotion with many databases

**The goal of 100 ms is missed.** The pause is about 160 ms on 32 quiet cores, and about 340 on three crowded ones. With 100 databases it fell from 376 to 236.

## Where the time goes

`cases/slow/postgres-switchover` has eight sessions at a gateway. I added a timestamp at each step, and took the medians of nine moves on three cores of a crowded machine.
Each column is one run, so differences of 10 ms mean little.

| Step, ms | Before | After | Before, 60 databases | After, 60 databases |
| --- | --- | --- | --- | --- |
| transactions end, and sessions are surveyed | 62 | 52 | 64 | 96 |
| the old primary's tasks stop | 23 | 15 | 33 | 13 |
| its server stops | 46 | 34 | 125 | 103 |
| the next one's files are verified | 12 | 17 | **107** | **1** |
| its server ends recovery | 46 | 43 | 114 | 99 |
| 2,048 transaction IDs are passed over | 28 | 33 | 35 | 31 |
| settings, the relay and the lease | 18 | 14 | 23 | 21 |
| access rules, eight logins and their states | 98 | 79 | 115 | 162 |

A profile found about 1 s of processor time within one pause, of which 0.43 was the servers'. So on three cores the pause is bound by processors.
On many it is a chain of steps that are mostly the server's own: a survey takes it 9.5 ms cold and 5 warm, the IDs 8, and ending recovery copies a 16 MB segment.
With a stop and a login, I estimate a floor of 100 ms for this design. Getting below that would take logins that are made on the standby beforehand.

## What changed

| Change | What it gains by itself |
| --- | --- |
| A fence no longer waits for the kernel to release two inotify instances. | The second and third rows: about 20 ms. |
| A held session waits to be told of the next primary, and does not try the old one. | 8 TLS handshakes in place of 24. No time was seen. |
| The query that redeems a ticket is warmed during the promotion. | Nothing that I could measure. |
| With over 1,000 files, a promotion measures only those that are shared or known to have changed. Each database's own are measured, and its unlogged sequences reset, before anybody enters it. | The fourth row: 1.7 ms for each database. |

The last has a cost. On such a server, damage that no event told of is found just after the promotion, and takes a second failover. No client enters that database meanwhile.
A pause still grows by about 0.5 ms for each database. PostgreSQL itself lists each one's directory as it ends recovery, and the old server took longer to stop. I did not trace the rest.

| Median pause of nine moves, ms, in turn | Before (395d530c) | After |
| --- | --- | --- |
| 32 quiet cores | 189; 169; 164 | 184; 161; 160 |
| the same with `DATABASES=100`, once | 376 | 236 |
| three crowded cores | 357; 340; 323 | 297; 417; 347 |

The later builds have other work too, and a longer survey ([the reason](bugs/moved-session-forgets.md)). In the last move of each quiet run, the fence took 18 to 29 ms where it had taken 24 to 51,
and the transactions 25 to 31 where they had taken 19 to 22. With few databases the net gain is within the noise.

A later timeline of nine moves, on three crowded cores, had a median pause of 280 ms: 57 for the surveys, 40 to stop the old server, 20 before the promotion, 47 to end recovery, 40 for the IDs and 66 for the lease and the first login.
Nothing was changed for it, since no one step holds a quarter of the pause.

## Not built

- **Answer the fence by suspending the old server.** That saves its stop. But whatever it writes meanwhile, as a vacuum does, would cost a rewind.
- **Start the sessions' processes during the promotion.** They would inherit the standby's settings from before it takes over the primary's.
- **Delay the old primary's restart.** That helps only where both share processors, as in a lab.
