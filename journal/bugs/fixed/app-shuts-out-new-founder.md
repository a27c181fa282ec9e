# app-shuts-out-new-founder: the app tells a founder who was added later that it is shut out

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** It showed "no role" and "This phone's access was revoked" (P241).

**Cause.** The app read the founders of the genesis.

**Fix.** It reads the present founders from the catalog, every ten seconds. A device with a grant no longer waits for that answer, which a restored folder refuses to give.

**Cost.** A founder's app shows nothing until its replica is ready.

**Test.** `TestTheAppKnowsAFounderWhoWasAddedLater` in e2e/field.
