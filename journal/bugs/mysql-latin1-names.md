# Followers garbled the names that a latin1 client gave to views, routines and accounts

A tester, a model, found `año` as `aÃ±o` after a failover. The server writes those parts of a statement anew in UTF-8, but logs the client's character set.

The port now refuses them. It can't correct the log instead, since one text has both encodings. `TestNamesThatTheBinlogWouldGarbleAreRefused` shows it. Text that a query computes is not seen.
