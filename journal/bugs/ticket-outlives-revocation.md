# A gateway's tickets outlived its revocation

**Found** by reading the manual, which admitted it. A model reproduced it.

**What happened.** A ticket named only the gateway. After `init --revoke`, the tickets that had been taken from it worked again with its successor's key.

**The fix.** A ticket holds the certificate with which it was earned, and a replica refuses it once that is revoked. A renewal ends none.
A time limit was rejected: a pooled session may last for months, and only the client can earn a new ticket.

**Still open.** A ticket from an older replica has no certificate. And a gateway's key can claim any client's address, as any proxy's can: only the gateway sees the client's connection.
It still needs a password, a ticket or a client's signature.

**Cost.** Each ticket grows by the certificate. Not measured.

**Test.** The part "tickets" of `TestMoves`.
