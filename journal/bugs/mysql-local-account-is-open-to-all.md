# A MySQL account for localhost could be used from anywhere

An outside check, by a model, found it. The server sees every client on its Unix socket.

The port now asks the server for a remote client's account before it passes the welcome on, which costs one local statement for each login.
The first fix missed `COM_CHANGE_USER` and expired passwords. For those the guard looks the name up, and refuses it if an account for localhost could match.
A name with a quote, or outside ASCII, is taken to match any such account, since the server may read it otherwise.
A wrong guess was that a session with an expired password can run the check's `SET`. `TestARemoteClientCannotUseALocalAccount` shows all three ways.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
A name with no matching account may get error 1524 in place of 1045, as 10 of 30 did on the last release: MySQL 8.4 gives it a plugin at random, and one is not loaded.
Speed was not measured.

A remote client still passed for a local one at a gateway that reached the replica over loopback. The gateway passes TLS through, so it can't see the account.
It now marks the client's request for TLS, in a byte of the filler, which an older port ignores. `TestTheReplicaIsToldOfARemoteClient` and a second part of the test above show it.
Another proxy on the replica's machine makes its clients local, as it does for a plain server.
The case `mysql-proxy-makes-clients-local` shows that. Such a connection has nothing by which the port could tell it from a local one.
