# Refusing peers older than 0.3

## The problem

0.3 had about 500 lines for running beside 0.1 and 0.2, and still lost data beside them in four known ways. A planned move off a 0.2 primary could
drop its logical slots, its unlogged tables or its `ALTER SYSTEM` settings, and a restore of roles could leave a standby with older access rules.
Each needed an upgraded host or follower to find out what the old primary could not say, and each such check had a window.

## The decision

Those checks are deleted. Each part states a protocol level (`internal/version`), and a build names the least that it runs beside. 0.3 states no level,
but every one of its parts names its version, which tells it from 0.2.

| Where to refuse | Why, or why not |
| --- | --- |
| In the TLS handshake | No. 0.2 and 0.3 agree on the same protocol name, so they can't be told apart there. |
| A replica refuses an old primary | No. Two restarted followers would cost the primary its write quorum, and the failover would lose the very slots at stake. |
| An agent exits | No. An operator who went on to the last machine would have no failovers, and one stray old agent could keep every new one from starting. |
| A host exits | Yes, if a replica that runs on its machine is too old. That shows at the first machine, and stops no replica. A roll of any version does not pass a host that is down. |
| The planner | Yes. It refuses a move that can wait while a member is too old, whoever asked for it. |
| Commands | Yes. Those that leave work for any agent, or restart replicas, first look at the versions in the fleet. |

## What was tried

A fleet of 0.2 with one PostgreSQL shard, a table and a logical slot was given this version's command, then one cell's units, then all units. At each stage
`roll`, `switchover`, `drain` and `apply` were refused with the same advice. The shard stayed in its first term, with its row and its slot.
From 0.3 the same commands all worked, and the slot was carried through three moves.

A replica that stops in such a fleet is started from the installed program, and then follows an old primary with none of the deleted checks. `status` says
that the fleet is too old for as long as that lasts.

## What each part does beside an older one

| Part | What it does |
| --- | --- |
| a command | `roll`, `drain`, `rebalance`, `remove` and `apply` are refused, and so is any change that only an old agent could carry out. Reports work, and `status` names the cause. |
| a host | It exits with the cause if a replica on its machine is too old. The replicas go on running. Install 0.3 there. |
| an agent | It logs the cause, and goes on with repairs and failovers. It makes no planned move in a shard with an old member. |

A replica that has stopped comes back with the installed program all the same, since its shard would otherwise lose a member.
