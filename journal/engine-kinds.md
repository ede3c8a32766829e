# Kinds, conditions and features

## The problem

The control plane knew of PostgreSQL by its program's file name, and took every other engine for simdb. A third engine's shards would have been given
hash keys at the first `apply`, and could then never have been removed.

## Kinds

| Option | Outcome |
| --- | --- |
| Ask the engine's program | The operator's machine and the agents' need not have it. |
| Require `kind:` in the configuration | Every configuration of 0.3 would stop loading, and 0.3's parts would refuse the new one during an upgrade. |
| Each engine registers itself when it is linked | That is package-level state, and `cellmend` links no engine. |
| One table, found by `kind:`, else by the program, else by the engine's name | Taken. |

One case changes. A simdb engine under another name, behind a wrapper that hides its program, had keys by default, and now needs `kind: simdb` at the fleet's first
`apply`. A shard that already owns keys keeps them. `remove` refuses it unless its kind is known not to use them.

## Conditions

`State` had seven free-text fields, and the guard compared them by hand to find a change. It left out `Misordered`, which worked only because
PostgreSQL changed an alert at the same moment. They are now one list, which is compared whole.

The list is not sent to agents. Those of 0.3 read the old fields, so both would have to be sent, and nothing would read the new one. The guard fills the old fields from what each
condition blocks.

## Features

Seven optional interfaces were found by type assertions at twelve places. A wrapper hid any that it did not repeat, so the lab's wrapper demanded all seven of every engine.
`Engine.Features` returns them in one value, which a wrapper passes on by embedding.
