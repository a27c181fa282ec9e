# field-app-cannot-keep-through: the volunteers' app could not revoke a stolen phone at its last honest change, once that cut was refused

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations, on real processes.

**How it showed.** A volunteer of two groups was revoked in one while a write there was unsent. Her phone was later stolen, and a synced steward picked the last honest change. The app said to sync first or to add a flag, and its button stayed disabled. Naming an operation in each live group through the API was refused too.

**Cause.** The fix of [broken-trace-cancels-work](broken-trace-cancels-work.md) gave the app no way to answer its refusal. It also refused for a missing link in a group whose grant had ended, though no peer ever sends a cancelled write.

**Fix.** A missing link only warns for a grant under which it would be cancelled already, and the refusal says what to do if syncing cannot help. After a refusal the app lets the revoker tick further changes as honest, or undo the rest. It also shows the dry run's warning.

**Test.** `TestAMissingWriteThatIsCancelledDoesNotHoldUpACutThatNamesEveryOtherGroup` in internal/core/ledger/revoke_test.go is refused without the fix. `TestTheAppAsksAboutWorkThatMayBeEarlierThanTheLastHonestChange` in e2e/field/revoke_test.go finds no such question without it.

**Cost.** The app can name only the six latest changes. Older work in a third group is kept by choosing a time.

**Attempts to break it.** An independent check revoked a volunteer of three groups with an unsent, cancelled write, in a browser. Ticking the honest changes kept just those, and undoing the rest cancelled as many as the app had said.
