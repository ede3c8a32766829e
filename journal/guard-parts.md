# Splitting the guard

## The problem

`Guard` had 219 methods and 46 fields in 34 files, and more than half of the references between those files pointed back up. To read how a
primary commits, one had to know which of the 46 fields the failure detector, the witness or a copy might change during a yield.

## The options

| Option | Outcome |
| --- | --- |
| Several types in one package | Nothing would stop one from reaching into another's fields, which is how the files had grown together. |
| Five packages: promise, detector, health, transfer, leader | By a count of what would be left, about 100 methods would stay on `Guard`: following, confirming, syncs, reseeds and the hold on the engine. |
| A package for each concern, in one order | Taken. `internal/guard/doc.go` lists the fourteen. |

The parts have no locks, since all run under the guard's one scheduler. A part holds the parts below it directly. What it needs from above is an interface of
one to five methods, which `wiring.go` meets.

`Guard` now has 44 methods. The largest types are `leader.Leader` with 55, and `promise.Keeper` with 50, most of which are one line.

## How it was checked

The simulation's fingerprint sums the time and size of every packet in a run. Seeds 0 to 999 gave the same fingerprints and the same traces before and after the move.
The guard's own tests changed only in their imports, and three moved with the code that they test.
