# Journal

Each entry records one design decision: the problem, the options that were tried with their numbers, and what failed. An entry describes the
code at the time that it was written. [The manual](../README.md#documentation) describes it today.

## The protocol and the guard

- [Prior art: what carries over, what does not, and why](prior-art.md)
- [The first working version](first-working.md)
- [A second reading of the safety core](review.md)
- [The guard](guard.md)
- [Splitting the guard](guard-parts.md)
- [The protocol's waits and shortcuts in version 0.4](protocol-details.md)
- [Refusing peers older than 0.3](protocol-level.md)
- [A shard's origin](origin.md)
- [Vouching for disks after a power cut](vouching.md)
- [Restarting a crashed server in its term](crashed-server.md)
- [A replica whose token is lost](lost-tokens.md)
- [A term change's syncs](term-change-syncs.md)
- [Should a write wait for every follower?](excused-followers.md)
- [One scheduler for real processes and for the simulation](scheduler.md)
- [The transport](transport.md)
- [Kinds, conditions and features](engine-kinds.md)

## Agents, hosts and machines

- [The agent: judging again, taking turns, and not drowning](agent.md)
- [The agent's thresholds in version 0.4](agent-limits.md)
- [One judge and one planner](planner.md)
- [Ladders, caution and takeover: judging by progress](ladders.md)
- [Judging a replica by what it gets done](flow.md)
- [The failure detector](failure-detector.md)
- [What an agent keeps of the shards that it does not watch](directory.md)
- [Status: from each replica, or gathered by its host](status.md)
- [One verdict for each machine](machine-verdicts.md)
- [Placing by measured load](measured-load.md)
- [Agents work by machine](by-machine.md)
- [Short of processors](short-of-processors.md)
- [Sick and overloaded machines](sick-machines.md)
- [With how many hosts one shares its shards](scatter.md)
- [Failovers for stalled and slow disks](stalled-disks-at-a-start.md)
- [Hosts pace starts, copies and bootstraps](host-queue.md)
- [Hosts, apply and the files](hosts-and-files.md)
- [Hosts that join and leave by themselves](joining.md)
- [Running on Kubernetes](kubernetes.md)
- [Keeping a database port from a second shard](database-ports.md)
- [Routes by watch, and useful work under overload](routes.md)
- [Overload, and clients that don't read](overload.md)
- [Which primaries move by choice, and where](elective-moves.md)

## The stores

- [The stores](stores.md)
- [Admission to the global store: jitter, or rank and packing](admission.md)
- [Through a store's election](store-elections.md)
- [A store with one lossy or slow member](sick-store-member.md)
- [A store on slow disks](slow-stores.md)
- [The stampede at its real size: not met](stampede.md)
- [Stores' members on old disks](members-on-old-disks.md)

## Copies, distance and regions

- [Whole copies by blocks](copies.md)
- [Transfers that go on while bytes move](transfers.md)
- [The log over distance](far-log.md)
- [Bulk loads that hold up nobody for long](bulk-pacing.md)
- [Regions, and losing one](regions.md)

## Operating a fleet

- [The console: reports that work in an outage](console.md)
- [Reports that say only what is known](reports.md)
- [Timing a pause](timing-a-pause.md)
- [Rolling, rebalancing and removing](upkeep.md)
- [Testing an upgrade](upgrades.md)
- [Less code: 0.3, the experiments, and what was written twice](less-code.md)
- [What one stolen key can do](security.md)
- [A user for each kind of unit](users.md)
- [A certificate for each operator](operators-certificates.md)

## PostgreSQL: the engine

- [PostgreSQL](postgres.md)
- [PostgreSQL across terms: a kept server, timelines and the archive](postgres-terms.md)
- [When a PostgreSQL data directory may be used again](postgres-reuse.md)
- [Judging a PostgreSQL server](postgres-health.md)
- [The parts that keep a server running](postgres-supervision.md)
- [A PostgreSQL server that is busy, and transfers that do not end](postgres-load.md)
- [Surviving PostgreSQL's administrators](postgres-administration.md)
- [Sequence values that come back after a failover](postgres-sequences.md)
- [What a PostgreSQL server sends past the port](postgres-outlet.md)
- [A subscriber that keeps up](subscriber-batches.md)
- [Carrying logical slots](logical-slots.md)
- [A skipped timeline's history file that the archive has already](skipped-history-files.md)
- [Sessions on a standby](standby-staleness.md)
- [Telling a hole in `pg_wal` from its end](holes-in-the-wal.md)

## PostgreSQL: features

- [A gateway for PostgreSQL](postgres-gateway.md)
- [One pump, and a policy each for the port and the gateway](port-and-gateway-sessions.md)
- [The PostgreSQL front, split for a pool](front-split.md)
- [The gateway's side of pooling, and links that are kept](gateway-links.md)
- [One way to a shard's replicas for both SQL gateways](upstream.md)
- [A pool of backends at the port](transaction-pool.md)
- [What a pool costs, and what its benchmarks measured](what-a-pool-costs.md)
- [Planned moves that applications don't notice](planned-moves.md)
- [Backups, and a restore under the same name](restores.md)
- [Major upgrades](major-upgrades.md)
- [Adopting PostgreSQL](adoption.md)
- [Declared settings](declared-settings.md)
- [The default locale](default-locale.md)
- [Access rules that follow the primary](access-rules.md)
- [Clients' certificates](client-certificates.md)
- [Naming shards in monitoring, and keeping them alike](shards-alike.md)
- [Replicas for reports](replicas-for-reports.md)
- [One list of a shard's breaks](breaks.md)
- [Confining PostgreSQL servers](confined-servers.md)
- [Five rules for the pool](five-rules-for-the-pool.md)

## PostgreSQL: speed and scale

- [Hundreds of PostgreSQL shards](postgres-fleet.md)
- [What an idle PostgreSQL replica costs](postgres-idle.md)
- [What a statement costs](statement-cost.md)
- [The PostgreSQL engine's share of a write](write-cost-engine.md)
- [The wake-ups of a write](wake-ups-of-a-write.md)
- [More useful work from crowded cores](crowded-cores.md)
- [Short reads in a pipeline](pipelined-reads.md)
- [The hops on the way to PostgreSQL](postgres-hops.md)
- [What the PostgreSQL relay costs](postgres-relay.md)
- [Bounding a request's wait at PostgreSQL's port](postgres-door.md)
- [Where a standby's repair spends its time](postgres-repair-time.md)
- [Where a PostgreSQL repair's time goes, and storms of logins](postgres-failover-time.md)
- [Where a mass failover's time goes](mass-failovers.md)
- [What a promotion reads, and a successor that is ready](postgres-promotion.md)
- [The pause of a planned move, and a promotion with many databases](move-pause.md)
- [Rejoining without a rewind](rejoin-without-rewind.md)
- [What a PostgreSQL replica's start costs](quick-starts.md)
- [Keeping the log for an absent member](log-for-absent-members.md)
- [Beside Patroni 5.0.0](beside-patroni.md)

## MySQL

- [MySQL](mysql.md)
- [Long MySQL transactions](mysql-long-transactions.md)
- [Followers that have yet to apply](mysql-backlogs.md)
- [What a MySQL guard costs](mysql-cost.md)
- [From a preview of MySQL to a fleet](mysql-finishing.md)
- [Which statements a MySQL shard accepts](mysql-screen.md)
- [MySQL bugs that were looked at and left](mysql-what-stays-open.md)
- [Settings that MySQL's rows read](mysql-settings-that-rows-read.md)
- [How MySQL replicas compare their tables](mysql-claims.md)
- [Which settings adopted MySQL data keeps](mysql-adopted-settings.md)

## simdb

- [simdb: the log, sessions and the client](simdb.md)
- [The client and the gateway, on inputs that nobody tuned on](clients.md)
- [simdb: shards of gigabytes](large-shards.md)
- [What a write costs, and whether to share syncs](syncs.md)
- [Trying to halve the CPU for each write](write-cost.md)
- [The write path: timers, ticks and allocation](write-path.md)
- [Direct, asynchronous log writes](direct-log.md)
- [The guards' share of a write](lean-loop.md)
- [Commits that wait only at the gate](commit-at-the-gate.md)
- [Guards that share a process](nodes.md)
- [A thousand hosts](many-hosts.md)
- [One journal for a host's replicas](shared-journal.md)
- [A term change on a disk that the load has filled](disk-queue.md)

## Measurements

- [Where the main job's time goes](where-the-time-goes.md)
- [The full fleet, with quicker promotions, pools and gated commits](full-size-with-pools.md)
- [The full fleet, with nodes and the new rules for slow machines](full-size-with-nodes.md)
- [The full fleet, with shards spread over many hosts](full-size-with-scatter.md)
- [Version 0.2's figures](figures-0.2.md)
- [The figures of 0.4](figures-0.4.md)
- [Measuring version 0.2](measuring-0.2.md)
- [The time of a repair](repair-time.md)
- [Where a failover's time went](failover-time.md)
- [What the fixes of 0.3 cost in the drills](cost-of-fixes.md)
- [What the fixes since 92c9a090 cost](cost-of-fixes-0.4.md)
- [The release against the lean path](release-against-lean-path.md)
- [Figures with gated commits and pools](figures-with-gates-and-pools.md)
- [Figures against the release 1cc90d75](figures-against-1cc90d75.md)
- [Figures at 6605cbfc](figures-at-6605cbfc.md)
- [Does a long run stay flat?](footprint.md)
- [The baseline controller](baseline.md)
- [A thousand small machines](many-machines.md)
- [The brief's fleet, judged by machine](fleet-by-machine.md)

## Testing

- [The lab](lab.md)
- [Drills and their checker](drills.md)
- [What the drill's checker may excuse](honest-checker.md)
- [Judging recovery while faults stand](oracle.md)
- [The simulation](simulation.md)
- [The runs of `chaos` for 0.3](chaos-runs.md)
- [Background loops that a test can hold and step](stepped-loops.md)
- [A gate and a soak](ci.md)
- [Each soak's result](soaks.md)
- [Tests that changed for 0.3](changed-tests-0.3.md)
- [Review of the tests that 0.4 changed](changed-tests-0.4.md)
- [The tests that had been loosened](loosened-tests.md)
- [A first reading of the shorter manual](newcomer-manual.md)
- [A newcomer's walk through the code](newcomer-walk.md)
- [A newcomer deploys 0.5, and a plainer manual](newcomer-deploys.md)

## Checks from outside

- [A check from outside](outside-check.md)
- [Outside checks of version 0.3's fixes](outside-checks-0.3.md)
- [Outside checks of version 0.3 after 0b5c28c](outside-checks-0.3-after-0b5c28c.md)
- [The last outside checks of version 0.3](outside-checks-0.3-last.md)
- [Later outside checks of version 0.3](outside-checks-0.3-later.md)
- [The outside checks of version 0.4](outside-checks-0.4.md)
- [The fourth outside check of version 0.4](outside-checks-0.4-fourth.md)
- [The last outside check of version 0.4](outside-checks-0.4-last.md)
- [Second outside check of 0.4](outside-checks-0.4-second.md)
- [The third outside check of version 0.4](outside-checks-0.4-third.md)
- [The gateway against a plain server](gateway-against-a-plain-server.md)
- [Checks of `ef7a8928`, and of the fixes after it](outside-checks-after-ef7a8928.md)
- [Checks of `7632ddfc`, and of the fixes after it](outside-checks-after-7632ddfc.md)
- [Checks of `8501e6a8`, and of the fixes after it](outside-checks-after-8501e6a8.md)
- [Checks of `8f1f307b`, and of the fixes after it](outside-checks-after-8f1f307b.md)
- [Checks of `ec22b1a9`, and of the fixes after it](outside-checks-after-ec22b1a9.md)
- [The last check, of `55b806a9`](last-check-of-55b806a9.md)
- [One outside checker](one-outside-checker.md)
- [What became of the known bugs](known-losses-and-wrong-answers.md)

## Bugs

- [The fixes of each release](fixes-by-release.md)
- [bugs/](bugs) has a file for each bug that lost data, gave a wrong answer or stopped a repair.
