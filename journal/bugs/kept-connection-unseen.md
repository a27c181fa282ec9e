# kept-connection-unseen: except on Linux, `serve` does not notice a connection that a squatter has kept on its fixed `--api` port

**Status:** open.

**How it showed.** By reading, and on Linux with the tables of sockets hidden. No other system was run, so it is not known which of them let `serve` bind beside another user's connection.

**Cause.** The fix of [squatter-keeps-connection](squatter-keeps-connection.md) reads `/proc/net/tcp`, and takes a missing table for an empty one.

**What was tried.** Nothing was built, as it could not have been run. Binding without `SO_REUSEADDR` may do on macOS, but would also refuse a restart for as long as the last run's connections are in `TIME_WAIT`.

**Test.** `TestBugWithoutProcTheAPIStartsBesideASquattersConnection` in internal/cli is expected to fail, with "the API listens beside the squatter's connection".
