# A roll from 0.3 dropped the primary's `ALTER SYSTEM` values

**Found by** an outside check, by a model.

**Seen:** only the primary had its archive command, so 0.3 refused to move it. The upgrade's roll moved it, and a later restore lacked rows.

**Cause:** the agent's comparison of settings was removed once successors took them over from the primary's note. A primary of 0.3 writes no such note.

**Fix:** before an ordered move of a primary of 0.3, and again at its fence, the agent compares its values with the successor's, as 0.3 did. The roll stops, and says to set them on every replica.
Unlogged tables, the other thing to which such a primary objects, were already heeded.

**Not done:** the values are not carried over, since 0.3 gives out only their digests. A failover from 0.3 still drops them, as it did on 0.3.

**Cost:** such a roll needs an operator once.

**Tests:** `TestAnOldPrimaryIsMovedOnlyToAFollowerThatHasItsSettings`, and the case of this name.
