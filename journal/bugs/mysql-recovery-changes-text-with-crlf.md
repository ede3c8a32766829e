# The documented MySQL recovery changed line endings in DDL

Found by an outside check, by a model.

## How it showed

A column was added with a default that held CR and LF. The recovered rows had only the LF, and no program gave an error.

## Cause

The manual's command lacked `--binary-mode`, without which the `mysql` client translates its input. The log itself was right.

## Fix

The command has that flag, in the manual and in the cases.

The same tester saw the command stop with an error at one statement of 60 MB, for which the manual now names `max_allowed_packet`. It also stopped at DDL from a session whose
default database had been dropped, and at a name in ANSI quotes that ends in a backslash. Those two look like limits of `mysqlbinlog`, but were not compared with a plain source.

## Test

The case of this name. There is no Go test, since no code changed.

## Cost

None.
