# stranded-delivery-cannot-move: a stranded delivery could not be moved to a shelter that lacked the item

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** The app showed `not found: supplies has no row`. So it did where a revoked thief had made the item, and the revocation's preview had not warned of the honest delivery. With groups, a stranded count failed likewise.

**Cause.** A settlement makes a missing row only for a stranded insert, and the app did not make it for an update. The preview counted only cancelled operations.

**Tried.** Having the app insert the row with a count of 0, and then settle. That insert's empty note [beat a note that had yet to arrive](moved-first-count-wipes-note.md). A loss is worse than a refusal, so it was undone.

**Fix.** Under rules 3 that insert [clears nothing](first-count-still-wipes-note.md), so the app makes the row and then settles. Under rules 2 the app says what the shelter lacks, and the change stays listed. It can be moved once the row has arrived, or a person has entered it. The preview counts and names others' live writes to rows that only cancelled operations inserted. Where those rows can have children, or are over 100, it says that there may be more.

**Test.** `TestAStrandedDeliveryCanMoveToAShelterThatLacksItsItem`, in e2e/field. `TestAStrandedChangeMakesItsRowAndKeepsAnUnseenNote`, `TestUnderRulesTwoAStrandedChangeWaitsForItsRowAndKeepsAnUnseenNote` and `TestADeliveryToAThiefsItemIsWarnedOfAndCanBePutBack` show the rest.

**Rejected.** Having every settlement make a missing row. A mistyped key would then make a row, where the API promises `not_found`.

**An independent try at breaking it.** Moved a stranded count to a shelter with a note; the count arrived, but the note was cleared if it was a first count or the note had not yet come.
