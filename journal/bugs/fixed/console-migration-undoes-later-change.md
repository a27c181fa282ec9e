# console-migration-undoes-later-change: the console's schema change undid one that came after its dialog had opened

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** The dialog listed one step, a new index. A policy was added meanwhile, from a terminal. On confirmation the console also saved `DROP POLICY`, which cancelled a member's offline write for good.

**Cause.** The console posts the whole text that it opened with. `POST /v1/schema` could not be told which schema that was edited from, so it worked out a new difference.

**Fix.** The call takes `based_on`, the text that was edited, and the console sends it. The replica compares it with the present schema within the save, and refuses if they differ.

**Test.** `TestASchemaChangeUndoesNoneThatCameAfterItsDialogOpened`, in e2e/console.

**Cost.** After any other schema change, however unrelated, the edit must be made again in a new dialog.

**Attempts to break it.** An independent check sent `based_on` to the API in a retry with one request id, after a restart, and from five callers at once, eight times. The retry got the first answer, and exactly one of each five was saved.
