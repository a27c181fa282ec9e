# field-notice-blocks-the-rest: a notice that could not be explained hid all later ones in the volunteers' app

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** Two notices were unread when their group was dropped. After the first was dismissed none showed, nor did a new one of another group.

**Cause.** The app shows only the first notice of an overwrite, and showed nothing, not even the button, if `explain` failed.

**Fix.** It then shows the notice without its details, and it can be dismissed.

**Test.** `TestANoticeThatCannotBeExplainedHidesNoOther`, in e2e/field.

**Cost.** None.

**Attempts to break it.** An independent check read three notices across a dropped table, a killed replica and a reload. All three showed.
