# A login at the gateway failed if its primary was lost amid the password exchange

The second half of the exchange is still open.

## Found by

It was a known issue, with a case. Its first finder is not recorded.

## How it showed

A client that had been asked for its password got `57P03` or a closed connection when the primary was killed. One that came an instant later waited for the next primary.

## Cause

The gateway gave up its choice of replica with the server's first message.

## Fix

Until a server has sent its SCRAM challenge, the gateway keeps the client's first answer, and gives it to the next replica if that makes the same demand. That answer proves nothing, and the new server judges the whole login.
A login that is cut later gets `57P03` rather than a closed connection.

## What stays open

A client answers one challenge only, and its proof is bound to that server's nonce. The next port could check the proof against the role's verifier, as it does for a moved session. It could not tell it from
a proof that a gateway had recorded earlier, though, so that was rejected. The old port would first have to seal its challenge with a time.

## Cost

Not measured. Each login has one more goroutine until its challenge.

## Tests

`TestGateway/a_login_that_is_cut`, cases/fixed/gateway-login-cut-by-failover, and cases/open/gateway-login-cut-after-its-challenge.
