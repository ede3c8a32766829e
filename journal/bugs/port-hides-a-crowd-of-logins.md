# A storm of logins got a sound primary moved as slow

With 600 busy clients and 1,400 that logged in again and again, on four crowded cores, the primary was moved as `primary-slow`. Its commits took 201 ms,
and both of its links seemed to take 100 ms, since its guard was busy with the logins. Nothing was lost, and writes paused for 1.3 s.

## Cause

Agents disbelieve the links of a primary that reports a crowd, and a crowd was known only by its many runnable backends. Under this load most clients wait in their logins.
In another run, the primary reported a crowd in 10 of 52 samples, while 51 said that new clients were waiting.

## Fix

A replica of any engine now also reports a crowd while 200 new clients are late at one time, and its machine has more runnable threads than processors.
To go by any late client was rejected, since lossy links make a few late too, and that primary must be moved.

## Lines and test

26 lines were added. `TestManyLateClientsOnABusyMachineAreACrowd` tests the rule. The same load also showed [a flaw in how links were judged](one-late-probe-moves-a-primary.md).
