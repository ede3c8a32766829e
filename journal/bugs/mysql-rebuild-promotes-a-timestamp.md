# A rebuild gave a TIMESTAMP column ON UPDATE only on the primary

The [claims](../mysql-claims.md) found it, in a long run of random statements by a developer, a model. With `explicit_defaults_for_timestamp` off, `OPTIMIZE TABLE` gave an existing column `ON UPDATE CURRENT_TIMESTAMP`, and the follower's did not.

The screen took that variable for one that the binlog carries. The server logs it only if the statement's own text defines a `TIMESTAMP`.

The guard now adds the session's value to every statement that builds a table. `TestARebuildGivesATimestampTheSameDefaultsEverywhere` shows it. It costs about ten bytes of log for each, and nothing is refused.
