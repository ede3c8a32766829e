# The documented recovery failed after about one start in 64

A tester, a model, found it. The guard put a checksum on a dump's first event. `mysqlbinlog` asks for none there, and printed it as the end of a file's name, in a comment. A line break in it ended the comment.

That event now has a checksum unless the reader has set `@source_binlog_checksum` to `NONE`. `TestAConsumerGetsNothingOfTheGuardsOwn` shows it. It costs nothing.

The same tester found that the recovery stops at a `CREATE TABLE ... SELECT`, as it does with a plain server's binlog. The `mysql` program sends the comments within it as statements. The steps now have `--skip-comments`, and no Go test shows that.
