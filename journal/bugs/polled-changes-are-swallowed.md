# A consumer that polled a slot missed changes

## The problem

`pg_logical_slot_get_changes` moves its slot before it answers. Whatever loses that answer loses the changes: a port that holds it for a write quorum and is then deposed, a gateway that dies or is paused, a pooler, or a client's timeout.

## How it was known

An outside check by a model first lost 26 of 3,721 rows, while the followers paused six times. Version 0.3 then followed each answer to the client's machine with receipts and gateways' reports, and failed over when one was lost.
That took sixteen more fixes, which are beside this page, and still left five open cases: two that lost changes, two needless failovers, and 500 idle sessions that cost a third of a core. It could never cover a pooler.

## Options

| Option | Result |
| --- | --- |
| More receipts | Nothing on the way can tell a client that gave up from one that has its rows. |
| Refuse the function's name at the port | It misses views and wrappers. |
| Revoke `EXECUTE` | It does not bind a superuser, and changes the user's catalog. |
| Let the port note which sessions have named a peek, and end any other backend that decodes | Tried in a prototype, and safe. But a session that has peeked may then poll through a wrapper, a pooler's sessions mix their clients, and the client only sees its connection close. |
| Find the called function on the backend's stack | Not tried. It would be exact, but would depend on the compiler. |
| **Read the present statement from the stopped backend, and cancel it** | Chosen. |

## The fix

The filter already stopped each decoding as it lists its slot's directory. The guard now reads `debug_query_string` and the active portal's text there. It lets the backend go on if they start a stream, or name a peek or an advance and no get.
Otherwise it sends a cancel request, which the server heeds before it decodes a change. The port rewords the error, and the session lives.

Three details took care. The signal takes the process out of the stopped call, which it makes again, so the guard sends none while one is pending. Recovery and `pg_ls_replslotdir` list the same directory, and are told apart by holding no slot.
A decoding also stops there as it ends, after the slot has moved, so a backend that has polled with consent keeps that right: to withdraw it between the two stops would lose the changes.

The drop of a slot lists its directory too. Its answer now waits for a write quorum, so an acknowledged drop no longer comes back after a failover. It had, in 2 of 2 tries.

A gateway no longer offers the name by which it agreed on reports with a port, and a port no longer accepts it. A 0.3 gateway on a new port, and a new gateway on a 0.3 port, both carried sessions through a failover.

## What is left

One statement that names a peek or an advance, and also gets changes through a function, is let through. It has a plain server's risk, as has a group that sets `cellmend.allow_get_changes`. Neither is given a change without a write quorum.

## Lines

The mechanism lost 683 lines in seven files and gained 201. With the [split of the port's session](../port-and-gateway-sessions.md), which was one change with it, product code gained 1,408 lines and lost 1,716, and tests gained 528 and lost 983.

## Tests

`TestPollIsRefusedHoweverItIsSentAndMovesNothing`, `TestWhatLosesNoChangeIsNotRefused`, `TestDecodingGivesOnlyWhatHasAQuorumThoughAFunctionHidesIt` and `TestSlotWhoseDropWasAcknowledgedDoesNotComeBack`.
