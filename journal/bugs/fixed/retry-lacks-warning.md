# retry-lacks-warning: the retry of a top-up, a revocation or a replacement did not repeat its warning

**Status:** fixed.

**How it showed.** A top-up left out a role that a stranger had given, and said so. If that answer was lost, the retry said nothing.

**Cause.** The ring of answers has no room for a text.

**Fix.** Warnings are kept in `request-warnings.json`, which is made durable before the answer is (internal/store/replica/warnings.go).

**Test.** `TestARetryRepeatsItsWarningAfterARestart` in retry_test.go fails without the fix with an empty warning.

**Cost.** A new file in the folder, which is written whole for each answer that has a warning and a request id.

**Attempts to break it.** An independent check made three top-ups with warnings, each in a run of its own, and retried them after a cut of the log and a repair. Each got its first warning.
