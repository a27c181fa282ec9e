# root-delete-names-cancelled: an honest delete in the root can name a thief's cancelled operation as a parent

**Status:** fixed.

**How it showed.** With groups, a delivery names a generation that a thief gave its shelter, and the thief is revoked. The founder's delete of that shelter then has one of the thief's operations as a parent, so every replica takes that and its past.
No honest write is meant to build on what its device knows to be cancelled. No table is wrong.

**Cause.** The fix of [delete-too-shallow](delete-too-shallow.md). A generation could not exceed its operation's depth, and only the thief's operations were deep enough.

**Fix.** A delete carries no number, so it needs no depth, and the extra parent is gone. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestADeleteInTheRootBuildsOnNoCancelledWork` in retyping_test.go. It fails without the fix with "which is the revoked thief's".

**Cost.** The format of a change, as that page says.

**Attempts to break it.** An independent check only read it. A delete has no number and no further parent, and nothing was found.
