# dry-run-is-ignored: a misplaced dry run really revoked, or let the thief back in

**Status:** fixed.

**How it showed.** `DELETE /v1/revocations/OP` with the body `{"dry_run": true}` withdrew the revocation. `POST /v1/revocations?dry_run=true` revoked.
A misspelt `dry_run` in a URL was ignored, by the CSV import too, and so was a withdrawal's `after`.

**Cause.** Only unknown fields in a body that was read were refused. Nothing looked at other parameters in a URL, or at the body of a call that takes
none.

**Fix.** Every call under /v1 refuses a parameter that it does not take, one that is given twice, a query that does not parse, and a body that it does
not read (internal/api/strict.go). A withdrawal takes `after`.

**Test.** `TestAMisplacedDryRunWritesNothing` in internal/api/api_test.go. Without the fix the calls answer 200. The first reproductions now pass.

**Cost.** A client that adds a parameter of its own to a URL, as to defeat a cache, now gets a 400.

**Attempts to break it.** An independent check only read every route against the list of parameters, and found no call under /v1 that
ignores one.
