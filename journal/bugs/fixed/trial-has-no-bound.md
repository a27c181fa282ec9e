# trial-has-no-bound: nothing bounded the time that the check of a respelt text could take

**Status:** fixed.

**Found by.** An independent check of recent fixes named it as untried, and a test confirmed it.

**How it showed.** A respelt trigger on a table of 200 columns read ten levels of views, each of which read the next twice. The check held up the replica for seconds, and only its memory had a limit.

**Cause.** The check compiles a trigger once for each column of its table, outside the deadline of any statement. The fix of [respelling-misses-filter](respelling-misses-filter.md) brought this.

**Fix.** Each side of a check has a budget of 2^20 steps, which are the questions to the authorizer and the looks for an interrupt. A text that passes it fails with "could not be respelt". No clock is read, so replicas of one build decide alike.

**Test.** `TestTheCheckOfARespellingGivesUpOnATextThatIsSlowToCompile` in renames_test.go.

**Cost.** A sound text of that size must be created again after a clash. The budget is for each text, and work in which SQLite takes neither kind of step is bounded only by its 64 MiB.

**Attempts to break it.** An independent check checked only that the budget spares ordinary texts: a trigger that compares each of 240 columns passes. Nobody has looked for work that takes no step.
