# One session's quoting had a move end all the others

A check by a model moved a primary under eleven idle sessions, in a database with a view that calls `set_config`. One had `quote_all_identifiers` on, and the ten others were ended.

A gateway shares one session's reading of the database's expressions. The server wrote those under that session's settings, and the quoted form read as a computed name.

The reading now turns that setting off for itself, and serves only sessions with the same client encoding. That costs one more short statement in a reading.

`cases/fixed/one-sessions-quoting-ends-others-at-a-move` shows it.
