# Every guard surveyed all its walls once a second

Found by a benchmark of 200 PostgreSQL shards against `8501e6a8`, by a model, before the change that caused it was released.

## How it showed

The replicas took 15 cores where the release took 14, though another change had just cut a third of their cost on 16 shards. A killed standby was back after 330 ms, against 210.
Two runs of three also had needless failovers just after a cell lost power.

## Cause

A trace of one guard, beside 16 hosts, showed about 800 file calls a second. It read every certificate, and resolved every neighbouring host's paths, to see whether its server's walls were current.
The walls also listed each neighbour's files beside the directory that holds them. Each took a mount at every start, and a host that replaced one made every guard on the machine rebuild its walls.
That these rebuilds caused the failovers is a guess.

## Fix

The machine's own part is surveyed again only when one of the few directories that hold its paths has changed, and once a minute. A path under another cover is left out. The same trace now shows almost none of those calls.

## Cost

A mount over one of those paths, or a neighbour's first start in a directory that was already there, can go unseen for a minute.

## Test

`TestTheLocalWallsAreSurveyedAgainOnlyAfterAChangeThatShows`.
