# proxied-export-is-cut-short: behind nginx, a part of an export passed for the whole

**Status:** fixed.

**Found by.** An independent check of the API behind proxies and slow clients.

**How it showed.** The replica restarted during a download, and `exportOps()` resolved with 8 MB of 50.

**Cause.** nginx speaks HTTP/1.0 to its upstream by default. That has no last chunk, so a closed connection is an ordinary end.

**Fix.** Both exports are refused over HTTP/1.0, and the error names the setting. Spooling the file to learn its length would need as much free disk again.

**Test.** `TestNoExportIsSentOverAProtocolThatCannotSayWhereItEnds` in internal/api.

**Cost.** nginx needs `proxy_http_version 1.1`.
