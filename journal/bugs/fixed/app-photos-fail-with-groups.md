# app-photos-fail-with-groups: with groups, the app can add no photo

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** Every photo was refused with "must be stored for its row's group" (P141).

**Cause.** The app stored the value with no group.

**Fix.** It gives the row's group, if the database has groups.

**Cost.** None.

**Test.** `TestAPhotoCanBeAddedWithGroups` in e2e/field.
