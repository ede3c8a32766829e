# Raft's later connections were not checked against the revocation list

## Found by

The author of [the check at each change of the list](../security.md#store-members-and-the-revocation-list), a model, who listed it as a limit.

## How it showed

A member's certificate was revoked and replaced, and the member ran with the new one. A listener with the old one then took its address, and was sent raft's requests.

## Cause

etcd builds its dialer from file names, and has no hook in that handshake.

## Fix

With no file of authorities, that dialer uses the system's roots, and Go lets a program replace those with a pool in which each root has a check. `cellmend store` runs one member and has no other use for them,
so it does that (store/member/revoked.go). Raft's connections now get the same check as all others, of the list, the fleet and the role.

## Cost

Each handshake verifies its chain twice. The program must be built with `x509usefallbackroots=1`, which its source sets. Members that tests run inside one process keep the file of authorities.

## Test

`TestRaftRefusesARevokedCertificateAtAnAddressThatHadPassed` in cmd/cellmend.
