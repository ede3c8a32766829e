# Which settings adopted MySQL data keeps

A data directory does not say how its server was started. `adopt` must find that out, and every later replica must have it.

## Finding out

| Source | How |
| --- | --- |
| option files | `mysqld --print-defaults`, so the server's own rules for paths, groups and includes hold |
| `SET PERSIST` | its file in the data directory |
| the command line | It leaves no trace, but for the zone that the binlog notes. The operator repeats it with `--set`. |
| the zone `SYSTEM` | The server is asked for each day's offset up to 2100, and each change is found by halving. Go's own `time.Local` takes a `TZ` such as `JST-9` for UTC. |

The binlog has `sql_mode` and collations too, but those are each session's, and most drivers set their own. So they are no evidence. A session may set its zone as well, so a mismatch there only asks the operator.

Two lists name what is kept and what is harmless. Any other setting must have a shard's value.

## Keeping

| Way | Outcome |
| --- | --- |
| Refuse until the fleet file declares the same | `adopt` runs before the replica has its declaration, and a later edit would lose the meaning silently. |
| An attribute of the guard's account | It goes with every copy, under InnoDB's checksums. But no server starts without its `lower_case_table_names`. |
| A file beside the data | It is there before the start, but nothing would notice its loss. |
| **Both** | Chosen, and the only one built. A start that finds the file wrong rewrites it from the attribute, and starts again. |

A declared setting prevails, since the operator has asked for it. Kept ones are given as `--loose-` options, so that one which a later MySQL drops stops no upgrade.

With `SYSTEM`, the test's server read the hour that comes twice in October as the second. With zone tables it read it as the first. No other instant that the test asks for differs.
