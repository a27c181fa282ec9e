# long-import-leaves-session: a long CSV import was missing from the token

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A client imported 200,000 rows, and another replica answered it with none.

**Cause.** The first line of progress sent the headers, with the token as it was then.

**Fix.** A job's last line has the token. A CSV import that saves sends progress only to a client that asks for heartbeats, so the header is right for every other client.

**Test.** `TestALongImportLeavesItsRowsInTheToken` in internal/api.

**Cost.** A client that wants progress must ask, and read the token in the last line.
