# A request ran behind one that the pool had refused

An outside check, by a model, found it. With a busy pool, JDBC's timeout cancelled a waiting `BEGIN`, and the debit behind it was committed though the program rolled back.
A refused `DISCARD ALL` let the next statement write for the last tenant.

The pool made up an error and a ReadyForQuery, and read the SQL to guess whether later requests relied on it. The gateway did so for a cancel with no guess at all.
An overloaded port meant to end a session with a second request, but did not see one that it was itself holding back.

A request that gets no backend now ends its connection, at the port and in the gateway. An overloaded port also looks at what it holds, and at its socket.
The cost is a new login for each refused or cancelled wait.

`TestNothingRunsBehindAPooledRequestThatWasCancelledAsItWaited`, `TestARequestThatTheDoorRefusesNeverReachesTheServer` and `TestPooledGateway` show it.
