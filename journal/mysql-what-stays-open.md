# MySQL bugs that were looked at and left

These are arguments from the code. None of the other ways was built.

| What | Why it stays |
| --- | --- |
| A failover gives an uncommitted `AUTO_INCREMENT` value again. | The counter would have to reach a quorum before each answer that may show it. An answer does not name its table, and a trigger can draw from any. No fixed jump is enough, since one insert can move a counter by any amount. |
| Unsafe DDL whose text a procedure computes costs a failover. | It first shows in the binlog, and only a kill undoes it then. To refuse all computed text would stop most migration tools. |
| A failover waits for a long `ALTER TABLE`. | It may have been acknowledged, and a server applies the log in order. |
| A large transaction takes memory, and holds up later commits. | It is one entry, in MySQL's binlog too. To stream it needs another format of the log. |
| A replica can't start on a copy from a later version. | MySQL can't go back. The replica needs that version on its host. |
| Root can write round the log as the guard. | The guard needs `sql_log_bin = 0` itself, and root can read whatever it logs in with. |
| `admin` gets error 1044 for `SET PASSWORD FOR`. | MySQL asks for `UPDATE` on the schema `mysql`, with which an account could give itself any privilege. `ALTER USER` does the same job. |

## `mysql-chaos`

Seeds 101 to 116 ran once each at `8501e6a8`, on three cores. None had a needless failover, so there was none to trace.
Seeds 112 and 113, which shared their cores with other tests, failed because no switchover was injected. That step needs a shard on which no other is at work, and slow repairs left none. The drill is unchanged.
