# app-shows-unfetched-shelter-empty: the app offers a full shelter with all its places, if it has not fetched that group

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** A lead's phone was linked only to a member of the north. It showed the south's full school with "80 places", under "Up to date" (P124, P241).

**Cause.** Nothing in the app read `unsynced_groups`, and a missing report counted as nobody.

**Fix.** A shelter with no report has "Room not known" unless its group is synced, or is the group that the phone was enrolled for. While a followed group is not synced, the pill says "Partly up to date", and its sheet names the groups.

**Cost.** An offline phone that follows every group shows "Room not known" for each shelter that has no report.

**Test.** `TestTheAppOffersNoRoomInAGroupThatItHasNotFetched` in e2e/field.
