# A full gateway held up a COMMIT PREPARED

A check by a model had 300 pooled clients of one gateway wait for a row that a prepared transaction had locked. Its `COMMIT PREPARED` took 22 s, and got through only once 64 of them had been ended.

The port lets that command go first, but it never got there. The waiting clients had all of the lane's 256 links, and it queued in the gateway behind the rest.

A request that begins with the text of a `COMMIT PREPARED` or a `ROLLBACK PREPARED` now goes to the head of a lane's queue. If it is still there after 50 ms, it gets a link of its own, which closes afterwards if it is beyond the limit.
A gateway does not read a session's prepared statements, so a Bind of such a command that was parsed in an earlier request still waits its turn.

`cases/fixed/full-gateway-holds-up-a-prepared-commit` shows it.
