# mobile-export-is-garbled: an export through the phones' binding succeeded, and was destroyed

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** `call("POST", "/v1/export", "")` returned a string in which a third of the characters were U+FFFD, and which no import took. `execute` and `revoke` also dropped their answers' warnings.

**Cause.** The bindings convert a Go string from UTF-8, and the package had no call that takes or gives bytes.

**Fix.** `CallBytes` does, and `Call` refuses an answer that is no text. A `Result` has its `Warning`, and both ways to revoke return one.

**Test.** `TestAnExportComesAsBytesAndNeverAsText` and `TestAWritesWarningReachesTheApp`, in mobile.

**Cost.** `Revoke` and `RevokeKeepingLive` return a `Result`, and no longer a string.

**Attempts to break it.** An independent check used the real Java bindings. `call` refused both kinds of export, the bytes of `callBytes` were imported whole on the phone and in a new folder, and a counter's warning arrived. `stream` still takes an export for lines of text.
