# planted-grant-before-top-up: a planted grant was used before an honest top-up, so honest work was cancelled

**Status:** fixed.

**How it showed.** A thief gave a volunteer a second grant. She was topped up later, but went on to the thief's grant when her first was spent. The thief's revocation cancelled that work.

**Cause.** Among the grants that could pay, a writer took the earliest to have arrived.

**Fix.** Among grants for one role and scope, a writer prefers those made by the founders, or by a key that its own grant rests on already: its granter, that one's granter, and so on. Its own is the one that its chain began with, so a restored device is not misled by a planted grant that it fetches first.

**Test.** `TestATopUpIsUsedBeforeAGrantThatAThiefPlanted` and `TestARestoredDeviceKeepsToItsOwnGrantThoughAPlantedOneComesFirst` in internal/core/ledger/write_test.go. Each fails without the fix with "uses ..., want ...". The first reproduction now passes.

**Cost.** A device cannot tell two strangers apart. If the top-up too comes from outside that line, or the thief is in it, the earlier grant still goes first.

**Attempts to break it.** None yet.
