# A logical slot that was slow to be saved was lost in a failover

**Found** by a model, as it checked the manual's word that a copied slot is unsafe for 0.1 s. That was no longer true: a copy lists its slot's directory, which the guard sees.

**What happened.** A backend was stopped for 2.5 s as it saved a new slot, while another session was answered. Its client then heard that the slot was made, and a failover straight afterwards lost it, in 5 of 5 runs.

**Why.** The server's last step, which makes the slot a lasting one, shows in no log line or filtered call. The gate looked for it for 2 s after the step before, and then took the slot to be waiting for an old transaction.

**The fix.** The guard notes each slot that is being made. While there is one, each answer first reads its file, and waits for its publication once it is finished. No time limit is left.

**Cost.** One small read for each answer while a slot is being made, which lasts until older transactions end. Not measured.

**Test.** `TestSlotThatWasSlowToBeSavedOutlastsAFailover`. `TestCopiedSlotThatAClientHasHeardOfOutlastsAFailover` passed before the fix too.
