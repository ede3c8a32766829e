# REPAIR LOCAL and IMPORT TABLESPACE changed only the primary

A tester, a model, ran `REPAIR LOCAL` on a table with a row in the wrong partition. It moved the row with nothing in the binlog, and both followers later took a copy.
A search for the same mistake found that `admin` could run `IMPORT TABLESPACE`, whose file no follower has. That cost a failover.

The port now refuses both, unless a query computes their text within the same command. A logged `REPAIR` and a `DISCARD TABLESPACE` still work. `TestAChangeThatFollowersWouldMissIsRefused` shows it.
