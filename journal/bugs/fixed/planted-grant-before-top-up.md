# planted-grant-before-top-up: a planted grant was used before an honest top-up, so honest work was cancelled

**Status:** fixed.

**How it showed.** A thief gave a volunteer a second grant. She was topped up later, but went on to the thief's grant when her first was spent. The thief's revocation cancelled that work.

**Cause.** Among the grants that could pay, a writer took the earliest to have arrived.

**Fix.** Among grants for one role and scope, a writer prefers those made by the founders, or by a key that its own grant rests on already: its granter, that one's granter, and so on. Its own is the one that its chain began with, so a restored device is not misled by a planted grant that it fetches first.

**Test.** `TestATopUpIsUsedBeforeAGrantThatAThiefPlanted` and `TestARestoredDeviceKeepsToItsOwnGrantThoughAPlantedOneComesFirst` in internal/core/ledger/write_test.go. Each fails without the fix with "uses ..., want ...". The first reproduction now passes.

**Cost.** A device cannot tell two strangers apart: see [planted-grant-chosen](planted-grant-chosen.md).

**Attempts to break it.** An independent check broke it by planting another role or another scope, both before a top-up and at a restored device. That is fixed as [planted-grant-of-another-scope](planted-grant-of-another-scope.md). A top-up by a stranger, a thief in the line, and a lower grant at a restored device were run too, and are open as planted-grant-chosen.
