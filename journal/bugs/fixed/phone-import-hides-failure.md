# phone-import-hides-failure: on a phone, the import of half a backup threw nothing

**Status:** fixed.

**Found by.** An independent check of the phones' binding.

**How it showed.** `callBytes("POST", "/v1/import", file)` restored 47 rows of 100. The error was only in the last line of the returned bytes.

**Cause.** The binding took every status of 200 for success, though a job or a stream sends its status before it ends.

**Fix.** The API tells a caller within the process of any failure that comes after the status (`api.LateFailer`). That covers imports, `/v1/verify` and the streams. If part of an import is saved, the message says so.

**Test.** `TestTheImportOfHalfABackupFails` in mobile.

**Cost.** With an exception, Java and Swift do not get the report's counts.

**What else was considered.** Reading the answer's last line in the binding would have missed `/v1/changes`, which has no line for an error.

**An independent try at breaking it.** An empty file, a bare header, a lost last byte, flipped bits, a zeroed tail and another database's file; all seven threw.
