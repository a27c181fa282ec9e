# editor-adds-twice: after a lost answer, the console's second Save doubled an addition

**Status:** fixed.

**How it showed.** In the row editor, "and add 4" was saved and its answer was lost. The page said that the replica did not answer, and a second Save added 4 again.

**Cause.** The editor made a new request id at each click. So did the forms for grants and names. Only the SQL box kept its id.

**Fix.** All four now post through `writer` in `internal/console/assets/api.js`, which keeps a body's id until that write has succeeded.

**Test.** `TestTheEditorSavesAnAdditionOnceAfterALostAnswer` in e2e/console/editor_test.go. It fails without the fix with "40 and 4 more are [[48]]". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check changed another field between the lost answer and the second Save. That made a new request id, and 40 and 4 gave 48 again. The independent check made the editor refuse other values until the doubtful edit is repeated or the form is closed. `TestTheEditorDoesNotRepeatAnAdditionWithOtherValues` fails without that. Nobody else has attacked that change yet.
