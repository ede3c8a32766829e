# MySQL's port lost track of a session for good

An outside check and a tester, both models, found it. After `LOAD DATA LOCAL`, an idle session refused every switchover, and its empty XA transactions were not logged.

The tracker gave up at an upload, a change of user, a rare command, or a command that came before the last was answered, and only guessed from then on.
It now follows each of the first three, and the port keeps a command back until the last is answered. So the port can also refuse such a command without ending the session.

`TestWhatAnswersNeed` and `TestCommandsThatAreSentAtOnceAreJudgedInTurn` show it. Commands that are sent at once now each wait for their own read check. That cost was not measured.
