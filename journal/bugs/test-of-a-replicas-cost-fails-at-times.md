# The test of a replica's cost failed at times

**Found by** CI, once, on a busy machine. With 48 copies at once, `TestAReplicasCostHasItsServers` then failed 6 times in 400.

**Cause:** its child said that it was ready, and only then became `cat`. The comparison failed, yet the figures in the message, read a moment later, were right.
That fits a reading of the child's memory while it changed its program.

**Fix:** the test waits for an answer from `cat` itself, and asserts what it did before. It then passed 400 times of 400.

**Cost:** none. The product did not change.
