# A reader that had prepared its query passed its bound on staleness

A tester of the clients and connectors found this, a model that had written none of the code. An asyncpg client of a standby prepared a query, and ran it 12 s later. Its answer was 12 s old, under a bound of 5 s.

asyncpg ends its Parse and Describe with a Flush, and no Sync. The port took that for the start of a transaction, which may finish once it has begun in time, and never judged the later Execute.
Outside a block, each request is now judged until one has run a statement. That costs one more verdict for a client that sends those steps apart.

`TestARequestIsJudgedUntilOneHasBegunATransaction` asserted the old rule for a Parse, and now demands the stricter one. The case `idle-asyncpg-reader-passes-its-bound` shows it with the driver.
