# A pooled session became another role, or had other settings

An outside check, by a model, found it. After `SET ROLE acme`, a session read the rows of a new role that had taken that name. A threshold of 0.5000001 became 0.5.
One `SET LOCAL` made a session ignore a reload of that setting.

The pool carried what the server shows: a role's name, six digits of a fraction, and a custom value with no source.

A role now goes by its OID, and a library's fraction pins. A custom value is carried only if a reset would change it. A session that sets the configured value itself is pinned, since nothing shows whose it is.
So is one that sets `session_preload_libraries`, which its role may be unable to read. Each pin costs a backend.

`TestNoCacheOfABackendCarriesOneSessionsRightsOrStateToAnother` and `TestAPooledSessionFollowsAReloadOfWhatItHasNotSet` show it.
