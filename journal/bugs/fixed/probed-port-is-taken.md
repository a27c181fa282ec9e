# probed-port-is-taken: `sync` could fail with "address already in use" on a port that it had chosen itself

**Status:** fixed.

**How it showed.** Once, under load, in `TestScripts/replace-only-peer`.

**Cause.** A command tries its last port, closes it, and binds it again when the replica opens. If it was taken in between, only `serve` went on to another. What took it was not established. It may have been a child that
another test was starting, which has a copy of each socket until its `exec`.

**Fix.** `sync`, `drop`, `invite` and `replace` do as `serve` does. A ticket has the port that was bound, which is remembered for `serve`.

**Test.** `TestACommandGoesOnWhenItsUsualPortIsTakenAtTheLastMoment` in internal/cli/sync_test.go holds the function that they now share. The clash itself has not been seen again.

**Cost.** None known.

**Attempts to break it.** An independent check ran its test again, and otherwise only read it. A port that `TIDEWATCH_LISTEN` fixes is never traded for another, and a ticket has the port that was bound. Nothing was found.
