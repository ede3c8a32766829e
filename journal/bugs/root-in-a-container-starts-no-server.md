# Root in a container started no PostgreSQL server

**Found** by a tester, a model, before any release had it.

**What happened.** A host ran as root with Docker's usual capabilities and `CAP_SYS_PTRACE`, and with no user namespaces. Its replicas refused to start, though the kernel had Landlock.

**Why.** The step that confines a server runs as the server's user, and was given `CAP_DAC_READ_SEARCH` to reach the home. Docker's root lacks that, so it could not pass it on.

**The fix.** The step gets `CAP_DAC_OVERRIDE`, which Docker's root has. It still gives that up before it becomes the server.

**Tests.** `TestRootInAContainerCanEncloseAnotherUsersCommand`.
