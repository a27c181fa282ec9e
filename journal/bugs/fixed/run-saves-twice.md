# run-saves-twice: a double click on the console's Run wrote twice under one report

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** Two clicks, 150 ms apart, added 2, and the page had one "Saved: 1 row".

**Cause.** A form ignored clicks only while it was busy, and a write takes less time than a double click. Each run erased the last report.

**Fix.** No form of the console submits on the second click of a double click, and a held Ctrl+Enter runs once. A script that is run again keeps its earlier reports.

**Test.** `TestTheSQLBoxReportsEachWriteAndRunsADoubleClickOnce`, in e2e/console.

**Cost.** None.

**An independent try at breaking it.** A triple click wrote once. Enter, held on the Run button, wrote five times, with five reports.
