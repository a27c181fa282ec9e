# app-takes-cancelled-for-founder: the app called a volunteer whose grant was cancelled a founder

**Status:** fixed.

**How it showed.** When the coordinator who had enrolled her was revoked, her app said "founder · north", and not that she was shut out.

**Cause.** `tidewatch_grants` lists neither the founders' grant nor a cancelled one, and the app took a key with no row for a founder.

**Fix.** The app reads the founders from the genesis. Any other key with no grant is shut out.

**Test.** `TestTheAppTellsOfACancelledGrant` in e2e/field/liars_test.go is the first reproduction, and now passes. It fails without the fix with "the app of a volunteer who has no right left says".

**Cost.** None known.

**Attempts to break it.** An independent check read the fix. No key but one in the genesis is called a founder. One of several founders is called so even if it cannot write alone, and its writes are then refused. No new attack was run.
