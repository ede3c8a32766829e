# A planned MySQL move held back what its transactions waited for

A tester, a model, found this. After `XA PREPARE` a session has no transaction, so a move held its `XA COMMIT` as a new one, and waited for others that needed its locks.
Each move took 5.6 s, and interrupted those. `UNLOCK TABLES` and `RELEASE_LOCK` went the same way.

While any transaction is open, the move now lets such a command go, and waits for it too. So it does with a farewell or a reset, which also free locks.
None goes once nothing is open, since the fence could leave its client in doubt. The same load's three moves then waited 31 to 48 ms.

A session that must do more work before it frees its lock is still held. `TestAMoveLetsGoWhatFreesTheLocksThatItsTransactionsWaitFor` shows the fix.
