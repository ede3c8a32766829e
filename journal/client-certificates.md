# Clients' certificates

Only passwords logged in, since the server sees every client as local, and a client's TLS ends at the port or the gateway. The options were weighed by argument, and only the chosen ones were built.

## Through a gateway

A gateway's key alone must log nobody in. With `clientcert=` that is easy: the replica checks the chain, takes the gateway's word that the client had its key, and the server still wants the password.
With `cert` there is no password, and a certificate is public.

| Option | Verdict |
| --- | --- |
| take the gateway's word | Its key and any copy of a certificate would log in. |
| refuse `cert` at the gateway | Safe, but nearly every client comes that way. |
| pass the client's TLS through to the replica | The gateway could route only by host name, and could neither cancel nor move the session. |
| bring the handshake that the client signed | Chosen. |

A TLS 1.3 client signs all of the handshake, with the server's certificate in it. The replica checks that signature, and that the server was this very gateway. So a handshake that some other
server has collected is of no use. Go gives no transcript, so the gateway keeps its own records and decrypts them. A mistake there can only refuse a client, since the replica checks the signature over whatever it is given.

The proof is not fresh: the shard is not known until after the handshake, so no replica can supply a nonce. A gateway through which a client has really connected can thus log in as that client again, until either certificate
expires or is revoked. A session's ticket already gives it as much for a password, and a move needs just that.
A certificate from `--tls-cert` is not the fleet's, and TLS 1.2 would need a second parser, so `cert` is refused with either.

## No password

The server decides whether to ask for a password, by database and user alone. Its own rules therefore repeat the operator's, with `trust` for `cert`. Its socket is in a directory that only its own user can enter.
To let one role use `cert` from one network and a password from another, the port would have to check passwords itself. `apply` refuses such rules instead.

The port does not rely on that check, or on a reload's timing. Once a server has had any such rule, the port reads its first answer before it passes on anything of the client's,
and ends a login for which the server wanted no password and the rules did. `TestARuleWithCertSparesNoOtherClientItsPassword` fails without that.

The port used to ask only the fleet's own parts for a certificate, and believed any that a connection had. It now sets a client's aside at once, so that none can claim to be a host's or a gateway's.

## Where the authority is kept

Files on each machine could differ, and a failover would then bring a revoked certificate back. So `apply` reads the files, and the authority becomes a comment in the declared `pg_hba.conf`.
From there it enters the log with the rules, and gets their guarantees with no mechanism of its own. A new list needs no trial, so a revocation restarts nothing.

PostgreSQL refuses everyone once a revocation list is overdue, or if an issuer has none. Here an overdue list stays in use and raises an alert, as the fleet's own does.
