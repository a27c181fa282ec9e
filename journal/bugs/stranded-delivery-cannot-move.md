# stranded-delivery-cannot-move: a stranded delivery could not be moved to a shelter that lacked the item

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** The app showed `not found: supplies has no row`. So it did where a revoked thief had made the item, and the revocation's preview had not warned of the honest delivery. With groups, a stranded count failed likewise.

**Cause.** A settlement makes a missing row only for a stranded insert, and the app did not make it for an update. The preview counted only cancelled operations.

**Fix.** The app first inserts the row with a count of 0, and then settles, so the amount still counts once however many move it. The preview counts and names others' live writes to rows that only cancelled operations inserted. Where those rows can have children, or are over 100, it says that there may be more.

**Test.** `TestAStrandedChangeMovesToAShelterThatLacksItsRow` and `TestADeliveryToAThiefsItemIsWarnedOfAndCanBePutBack`, in e2e/field.

**Cost.** One more operation. If the settlement then fails, the item stays listed with 0.

**Rejected.** Having every settlement make a missing row. A mistyped key would then make a row, where the API promises `not_found`.
