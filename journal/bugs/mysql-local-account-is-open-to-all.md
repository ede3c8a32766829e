# A MySQL account for localhost could be used from anywhere

An outside check, by a model, found it. The server sees every client on its Unix socket.

The port now asks the server for a remote client's account before it passes the welcome on, which costs one local statement for each login.
`TestARemoteClientCannotUseALocalAccount` shows it. `COM_CHANGE_USER` is not checked, nor is a session whose password has expired.

Speed was not measured.
