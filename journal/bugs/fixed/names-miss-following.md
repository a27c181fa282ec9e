# names-miss-following: a device that gained or lost a group kept the wrong names

**Status:** fixed.

**How it showed.** After a change of what it follows, a device lacked a group's names or kept them. Its state hash differed from a hub's, and `verify` called
its tables damaged.

**Cause.** `hides` knew that the rows of `tidewatch_names` are in groups. `showGroups` looked only at tables with `PARTITION BY`.

**Fix.** `showGroups` adds and removes names too.

**Test.** `TestNamesComeAndGoWithTheirGroup` in fold_test.go. It fails without the fix with `got [["Sam"]], want []`. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran 2,400 further seeds of the search of full contents, and 200 more with speculations and past
views added, which all passed. It changes what is followed, and writes names. No chosen case was tried.
