# Testing an upgrade

Two things can break an upgrade: a stored format that the new build reads differently, and two builds that misunderstand each other.

## Samples

`internal/released/testdata` and `internal/postgres/testdata` hold what each release wrote. Most of it comes from a running lab. simdb's snapshot, side file and copy,
and PostgreSQL's adoption plan, chunk and smaller files, come from that release's own code called by a test, since a lab makes them only at sizes too large to keep. A test that only decodes a
file would miss a field that is silently dropped. So a guard is started on the replica's files and must come up proven, with its token and data, and the stores' snapshots are
restored and used. A whole PostgreSQL data directory is too large to keep, and the drill covers it.

## The drill

The upgrade could have had a harness of its own, which followed the deployment page to the letter. It would have needed its own supervisor, and would have checked only the
writes. As a step of an ordinary drill it needed about 25 lines in the lab, and gets all five promises and every fault. The price is that a machine is a host with a share of its
cell's stores and agents, and that the configuration and certificates are written by the new build.

The drill fails if the load ends before the last machine is upgraded. That happened once on PostgreSQL, with three drills on three cores at a load of 137: one machine took 16 s
where the drill allows 5 on average, waiting for a 5 s copy and for its commands to start. No promise was broken.
