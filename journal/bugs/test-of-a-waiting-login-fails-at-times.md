# The test of a login that holds up replay failed at times

**Found by** CI, once. With twelve copies on three cores, `TestALoginOfTheGuardsDoesNotHoldUpAStandbysReplay` then failed 18 times in 220.

**Cause:** the test did not always set up the deadlock that it is about. The guards log in to a new database by themselves, which made two races:

- The standby's guard got there before the lock, and wrote the database's cache file. The test's login then needed no lock, and succeeded. This gave the 18 failures.
- The vacuum on the primary removed no row, so replay had nothing to wait for, and the login rightly went on waiting. This is how CI failed. It came twice in about 200 further runs,
  each time with `relallvisible` at 0, replay up to date, and a second login waiting beside the test's. The snapshot that kept the row was not caught.

The first guess was that the guard had missed a login that it should have ended. In every failure, replay was up to date.

**Fix:** the test removes the cache file until its login has to wait, tells that login from the guard's own by its title, and vacuums until the row is gone. It asserts what it did before.

**What failed:** a first rewrite updated and vacuumed a row in a loop, and failed every time. No row that is deleted after the locker's transaction began can be removed.

**Cost:** none. The product did not change.

**Measured:** 400 of 400 runs passed, twelve at a time on three cores. With `DismissWaitingLogins` taken out, 3 of 3 failed, with replay standing still.
