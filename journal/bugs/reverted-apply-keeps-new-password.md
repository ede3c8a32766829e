# A declaration that came back was not applied again

**Found** by an outside check, by a model. It was in `92c9a090`.

**What happened.** An `apply` changed a password and then failed. The old file was applied, with success, and the new password stayed. Likewise a role that was undeclared, dropped and declared again was not made.

**Why.** A primary skips the work if the catalog has the digest of that declaration, and only a success replaced the digest.

**The fix.** The digest is cleared before the first change, and when a declaration has no roles or databases. A replica with no declaration at all leaves it, or a dropped database would come back empty.

**Cost.** One more query at a promotion, for a group that declares neither. Not measured.

**Test.** `TestADeclarationThatReturnsIsMadeAgain`.
