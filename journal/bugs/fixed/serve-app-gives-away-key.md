# serve-app-gives-away-key: the phone binding, used as documented, served the device's private key to any app on the phone

**Status:** fixed.

**How it showed.** With the example in docs/platforms.md, which passed one folder to both `open` and `serveApp`, `GET /key` answered with the key, and needed no token. A parent folder or a link that led out did the same.

**Cause.** The checks on an app's folder were in the command line, and the binding served the folder as it was.

**Fix.** Both use `api.AppFiles`, which refuses a folder that holds the replica's and follows no link out. It checks again for each file, since the folder may be replaced while it is served. The example has two folders.

**Test.** `TestServeAppKeepsTheKeyToItself` in mobile/app_test.go is the first reproduction, and now passes. It fails without the fix with "GET /key, with no token, answers with the device's private key".

**Cost.** None known.

**Attempts to break it.** An independent check opened the replica through a symbolic link, and offered its folder under three spellings, its parent and `/`. All were refused. From an app inside the replica's folder, relative and absolute links to the key, a link to the parent and four spellings of `..` gave 404, as did replacing the served folder with a link to the replica's.
