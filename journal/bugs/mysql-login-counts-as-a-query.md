# Each remote login to MySQL counted against MAX_QUERIES_PER_HOUR

A tester, a model, found it. The port asked, in the client's own session, whether its account was only for `localhost`.

It now asks on the guard's connection whether any such account has that name, and uses the session only if one may. `TestARemoteClientCannotUseALocalAccount` logs in twice with a limit of one query.
A name with a quote or beyond ASCII still pays the query. The cost was not measured.
