# A newcomer deploys 0.5, and a plainer manual

A model that had not seen the project followed the manual before it read any of the product's code. It ran the pages' commands as scripts, so the times include no reading.
All of it ran on two cores of a busy machine, with the data in memory.

## The walk

| Trial | As | Result |
| --- | --- | --- |
| `make build`, with a warm cache | root | 12 s |
| the tutorial | `nobody` | 32 s; 103 acknowledged, 0 lost |
| the demo | `nobody` | passed in 44 s |
| the MySQL page to its failover, on 8.4 | `nobody` | both rows were there, and writes paused for 133 ms |
| the deployment on nine loopback addresses, with the units run by hand | `nobody` | four healthy shards in 14 s, but **no gateway** |
| a join, `rebalance --replicas` and `retire` | `nobody` | worked once `join` had `--address` |
| the deployment again, from the mended page, four times | `nobody` | a query through the gateway each time |
| `make dist`, and `sha256sum --check` | root | 218 s; both packages and both archives |
| `helm lint`, `helm template` | | no error |
| the Kubernetes page's three commands, in the lab | root of a user namespace | 48, 21 and 1 s, and the lab's test of them passed |

Neither `make test`, `dpkg -i` nor systemd was tried.

## Where it stumbled

| Stumble | Mend |
| --- | --- |
| The deployment declares a gateway, but the script for running the units by hand knew none: `unknown command "gateway"`. The script was in the journal, and made a fleet of its own. | It is on the deployment page, starts gateways, and takes the place of one step. |
| That script's end left a joined host's replicas running, since it looked for folders named `*-host*`. | It looks for every folder with replicas. |
| `join` took an address outside `joins-from`. Its error named `--address`, and the page did not. | The page says which address a host takes. |
| The deployment did not say to disable the packaged PostgreSQL service, or which choices are final. | It does. |
| The tutorial showed `term`, `no-primary`, `k=1` and a setting `apply` with no explanation. The Kubernetes page used the courier and `shop` before it named them. | Each has a sentence where it first appears. |
| The glossary lacked the words of pools, nodes, joins, vouching and sick machines. It did not say that *token*, *node*, *pinned*, *lease* and *release* each have two meanings. | They are there. |

## What was seen, and left

- In two of three deployments whose history was read, most shards' first term change failed with `no answer` after 3.5 to 6.5 s, and the second succeeded. Twelve servers were starting on two cores, and an ordinary user's agents can't raise their weight.
  After a fourth, `status` called one shard down as `apply` returned, and it was healthy at the next look. The page now warns of both.
- For some seconds after `retire`, `status` can list that host as down or silent.
- Messages count badly, as in "issued 1 certificates".

## The rewriting

The pages on PostgreSQL, MySQL and the known issues had been shortened by squeezing sentences, until many could be understood only by someone who knew the answer.
Nearly every sentence held a limit or a remedy, so little could be dropped, and the pages grew. Each entry now begins with what a user sees, and long lists are divided by subject.
Splitting the pages was the other option. It would have broken their links, and the tests that run their commands, and made no sentence plainer.

The promises named four ways to give up a write, and other pages described further ones. [One table](../docs/promises.md#what-can-be-lost) now has them all, and the other pages point to it.
A script compared every flag and command in the manual with the programs' `--help`, and found none that they lack.
