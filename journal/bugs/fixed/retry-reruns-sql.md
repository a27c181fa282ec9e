# retry-reruns-sql: the retry of a saved write was told that nothing was saved

**Status:** fixed.

**How it showed.** A transaction with `CREATE TABLE` was saved, and its retry with the same request id got "the name u is taken". So did a migration
that renames, a slow write that was retried while it ran, and a top-up of a device that had since been revoked.

**Cause.** Only the staging of an operation looked the id up. A slow write ran its SQL before that, a migration was vetted before it, and the HTTP API
read a device's grants and resolved prefixes before it. Each of those failed against what the first try had saved.

**Fix.** Every write that can have an id goes through `Node.once`, which waits for any other call with that id and looks it up before any SQL runs. It
gives the first answer also while the replica is catching up. The HTTP API asks again if a call fails before it gets that far.
An action's answer now also counts its operations, so that a retry gets `ops` too (`TestARetriedActionListsItsOperations`).

**Test.** `TestARetryOfWhatCannotRunTwiceGetsItsFirstAnswer` and `TestARetryWaitsForASlowWriteThatIsRunning` in retry_test.go, and
`TestARetriedTopUpGetsItsFirstAnswerAfterARevocation` in internal/api/api_test.go. Without the fix they fail with "the name u is taken", "UNIQUE
constraint failed" and a 404. The first reproductions now pass.

**Cost.** A write with a request id takes the step's lock once more, for a moment. That was not measured.

**Attempts to break it.** An independent check read `once` and the API's second look, and ran retries of a top-up and a replacement,
also after a restart. They lacked their warnings: see [retry-lacks-warning](retry-lacks-warning.md).
