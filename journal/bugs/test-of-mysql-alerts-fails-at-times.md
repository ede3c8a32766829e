# The test of MySQL's alerts failed at times

**Found by** CI, once, while two runs shared a machine. `TestUnsafeAccountsAndEventsRaiseAlerts` saw the alert for an event, and none for two accounts that were made just before it.

**Cause,** from reading: an audit reads the accounts first, and the events last. One that overlaps the test's statements sees only the event, and those statements then start another audit.
The new query for stored programs lies between the two readings, and so widened that gap.

**Fix:** the test waits for both alerts at once, with the same texts.

**Cost:** none. The product did not change.
