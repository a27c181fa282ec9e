# cosigned-raise: this build co-signed a rules number that it lacks

**Status:** fixed.

**How it showed.** One founder drafted `RULES 4294967295`, and another's build signed it. Every replica then stopped syncing.

**Cause.** Only drafting checked the number.

**Fix.** Co-signing refuses a number above this build's.

**Test.** `TestNoBuildCosignsARulesNumberThatItLacks` in proposal_test.go. It fails without the fix with "signing it gives the error <nil>". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check tried seven other spellings of the statement, with comments, lower case and other forms of the number. A key alone signs them by force, but none compiles, so none raises the rules.
