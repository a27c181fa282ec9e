# small-values-fill-browser-quota: each erasable value took 1 MiB of a site's quota

**Status:** fixed.

**Found by.** An independent check of the replica in a browser, in Chromium.

**How it showed.** With a quota of 200 MiB a page held 186 values of 20 bytes, and then refused every write with `disk_full`.

**Cause.** Chromium charges at least 1 MiB for an open file that has grown, and the volume closed no file.

**Fix.** That of [thousand-values-crash-tab](thousand-values-crash-tab.md).

**Test.** `TestAFileIsClosedWithItsLastUser` in internal/store/volume.

**An independent try at breaking it.** 1,300 values that the page put itself left the site at 7 MiB.
