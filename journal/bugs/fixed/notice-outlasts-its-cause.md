# notice-outlasts-its-cause: a notice of a lost change stayed after the change was back

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** The thief who had overwritten a note was revoked, or someone settled a stranded count. The notice still said that the change was lost.

**Cause.** Notices came from the change stream alone, which has no line for the end of a loss.

**Fix.** While there are unread notices, the app checks them whenever the database changes. One goes if its conflict is no longer listed, or its winner is cancelled. It does not count as read, so it returns with its cause.

**Test.** `TestANoticeOfAnOverwriteLastsWhileTheWinnerCounts` and `TestANoticeOfAConflictLastsWhileTheConflictIsListed`, in e2e/field.

**Cost.** While a conflict's notice is unread, the app reads the list of conflicts. It rests nine times as long as a check took, up to 20 seconds.

**An independent try at breaking it.** Revoked one of two writers who had overwritten a note, in both orders; the notice stayed, and named the other writer.
