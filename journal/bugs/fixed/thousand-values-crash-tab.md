# thousand-values-crash-tab: about a thousand erasable values crashed a tab at every start

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** With 1,200 values of 20 bytes and a limit of 1,024 descriptors, the renderer died as the values came, and after each restart.

**Cause.** A browser opens a file only once at a time, so the volume kept each file open until it was deleted. Each value is a file.

**Fix.** The volume counts a file's users, and closes the file with the last.

**Test.** `TestAFileIsClosedWithItsLastUser` in internal/store/volume.

**Cost.** Each read of a value opens its file again, which takes two round trips to the browser's process.

**What else was considered.** More openings made [collected-handle-hangs-browser](collected-handle-hangs-browser.md) likelier, so the two fixes belong together.

**An independent try at breaking it.** The page itself put 1,300 values, a hundred at a time, exported them and read them all at once, with 1,024 open files; all worked and reached the hub.
