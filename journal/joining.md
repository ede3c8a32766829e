# Hosts that join and leave by themselves

## The problem

Adding a host meant editing `cellmend.yaml`, issuing a certificate where the authority's key is, copying files to every machine and restarting every agent.
Removing one meant copying a revocation list everywhere. Nothing showed which machine had an old copy. A fleet that replaces dozens of machines a day can't be run so, and neither can a pod.

The options below were weighed by argument. Only the chosen ones were built, so the others have no numbers.

## Who signs

The machine's key must not leave it, so something that is online has to sign for it.

| Option | Why not, or why |
| --- | --- |
| Agents hold the authority's key. | A broken agent would then be every operator and every store, for ten years. |
| The token holds an issuing key. | Whoever stole an expired token could backdate certificates with it. |
| A service beside the authority's key. | That key would be online, and one more part would have to be kept running. |
| An ordinary intermediate authority on each agent. | Name constraints cover only a URI's host, and the role and name are in its path. It could sign for any role. |
| **A signer for each agent, with rules that every part checks.** | It can make only new hosts of its own cell. |

The hard part was "new". A list of names that are taken would have to be current at every replica. Instead a joined host's name ends in 80 bits of its key's digest, so no other key can have that name, whatever any list says.
That settled two more things. A machine that has lost its key is a new host by construction. And renewal needs only proof of the key, so it works after a certificate has run out or its signer has been revoked.
The cost is that people can't choose the whole name.

The authorities of earlier releases forbid intermediate ones. The parts therefore check the signer as a leaf, and the host against the signer, and need no new `ca.crt`.
Stock clients can't do that, so `init` signs the authority again with the same key, and permits one level. An older cellmend with that file would then trust a signer for any role.
The signer's certificate therefore permits only the URI domain `joined.FLEET`, which older programs take for another fleet.

At first every agent got a signer, which could name any address. [A review](bugs/every-agent-could-sign-and-retire.md) made signers something that a cell asks for, and confined them to its networks.

## The token

The machine signs its application with a key that is derived from the token, and never sends the secret. So the agent that it asks can't use the token for another key or cell.
The grant in the store is signed by an operator, since any agent can write there. The password's hashes and the backups' credentials are encrypted for the token's holder, one hash for each use,
because agents must not have the password, and two machines must not share a salt.

Joins come in at the agents' HTTP port. Admitting strangers to the API port would have let them hold 64 MiB for each connection.

## How news travels

| Option | Why not, or why |
| --- | --- |
| In the global store, mirrored to the cells. | Hosts may read almost nothing of their store, and gateways none of it. A restored store would bring a retired key back, and moving a store needs a change to travel without it. |
| A list of the hosts that are allowed. | A part that missed the news would refuse a good host, which turns a late message into an outage. |
| **A set that only grows, passed between agents and kept on each disk.** | It needs no store and no order, and an old copy undoes nothing. |

Its cost is that a retired host's entry, of about 700 bytes with the operator's signature, stays for good, and that each change sends the whole roster to every part. That has not been tried with a thousand hosts.

Hosts and limits are swapped into a running agent. Cells, stores and agents are held in many places in its sessions, so for those it starts again within its process, and a cell's agents take turns.
That is the path which every restart already tests. Parts do not watch their own files, because the steps for moving the global store depend on when each agent reads its file.

`engines` is never sent, or an operator's key could start any program on every host.

## Measured

These are single runs of `drills/turnover.yaml`, with 6 hosts and 6 shards at 200 writes a second, on three cores and a tmpfs.

| Engine | Acknowledged | Refused | Unknown | Lost | Write latency, median and p99 |
| --- | --- | --- | --- | --- | --- |
| simdb | 11,999 | 0 | 0 | 0 | 1.5 ms, 40 ms |
| PostgreSQL, with no gateway | 11,953 | 0 | 47 | 0 | 2.1 ms, 667 ms |
| the same, while a compiler shared the cores | 10,340 | 1,538 | 121 | 0 | 1,260 ms, 10,065 ms |

On simdb, about 2 s passed from a join to the old host's retirement, and 7.5 s more while its lease ran out.

## Wrong guesses

- The drill first killed primaries after the turnover. A drill aims only at the replicas that it began with, so that step found no target. Switchovers took its place, and `internal/joining` kills replicas on joined hosts.
- A host from `cellmend.yaml` was to hear of its retirement in the roster, like any other part. In one of six crowded runs of the small drill on PostgreSQL, it was refused without having had the news, and went on running with no replicas.
  A model found that while testing. Any host that is refused now asks the agents' HTTP ports, which tell anyone whether a name has been retired.
- The directory that a part writes to was at first private, which a test of the bundle's modes could not walk. It holds nothing that `cellmend.yaml` does not, and is now as readable.
