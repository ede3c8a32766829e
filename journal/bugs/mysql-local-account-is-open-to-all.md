# A MySQL account for localhost could be used from anywhere

An outside check, by a model, found it. The server sees every client on its Unix socket.

The port now asks the server for a remote client's account before it passes the welcome on, which costs one local statement for each login.
`TestARemoteClientCannotUseALocalAccount` shows it. `COM_CHANGE_USER` is not checked, nor is a session whose password has expired.

The test fails without the fix, and passes on MySQL 8.4 and 9. The check that found the bug passes on 8.4.
A name with no matching account may get error 1524 in place of 1045, as 10 of 30 did on the last release: MySQL 8.4 gives it a plugin at random, and one is not loaded.
Speed was not measured.
