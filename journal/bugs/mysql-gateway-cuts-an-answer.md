# MySQL's gateway cut off an answer that a switchover had waited for

A tester, a model, found it. A procedure returned 20,000 jobs, deleted them and committed. Its slow client got 16,600 of them and error 2013.

The port counts an answer as heard once its socket has it, and the gateway closed both sides as soon as the record named another primary.
The gateway now stops only the requests. It passes answers on until the replica hangs up or has been silent for 0.5 s, and gives the client ten minutes to read them.

`TestASlowClientHearsAllThatAFormerPrimaryHasSent` shows it. A frozen primary's sessions may end up to 0.5 s later. An answer that the network delays for longer than that is still lost.
