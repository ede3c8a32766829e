# Idle pooled backends kept clients out

An outside check, by a model, found five forms. Seven databases' idle backends filled the server, and so did a gateway's spares, on standbys too. A superuser's took the operator's places.
A client starved beside idle backends at its role's limit. Clients that hung up made a pool of 16 have 78 backends.

Each pool counted for itself, though the limit is the server's, and freed a place as soon as it had closed a socket.

All pools and other clients now share one budget. Idle backends make way, spares take at most half, and a backend counts until its process has ended.
A replacement so waits for its predecessor's exit. After a hang-up amid a statement, that can take until the server's next check of the connection.

`TestIdlePooledBackendsMakeWayForAnyClient`, `TestASuperusersPoolsLeaveTheOperatorsPlaces`, `TestAnIdleBackendMakesWayAtItsRolesLimit` and `TestAClosedBackendCountsUntilItHasGone` show it.
