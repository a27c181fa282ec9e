# browser-tests-skipped: CI never ran the browser's tests on a new machine

**Status:** fixed.

**How it showed.** On a machine without Chromium, `e2e/console` passed in 0.01 s after `.ci/run install`. Every test in it had been skipped.

**Cause.** The stage installed Chromium only if a file named `*_test.go` mentioned it. The mention had moved to `e2e/internal/browser/browser.go`.

**Fix.** The stage always installs Chromium, and `strace`, without which the checker leaves out its faults of disks.

**Test.** None of its own, since the fault was in the script. `e2e/console` and `e2e/field` now run in CI.

**Cost.** CI drives a browser, which takes under a minute.

**Attempts to break it.** None yet.
