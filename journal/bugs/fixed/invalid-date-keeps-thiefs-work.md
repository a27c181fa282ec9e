# invalid-date-keeps-thiefs-work: an invalid `Date` was sent as null

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** `db.revoke({ key, since: new Date("14:00") })` succeeded with the default cut, which kept all of the thief's work. As a parameter, such a date became NULL.

**Cause.** `JSON.stringify` gives `null` for an invalid date, and the API takes `null` for a field that is absent.

**Fix.** The client refuses an invalid date with `bad_request`, as it does NaN.

**Test.** "an invalid date is refused, and not sent as null", in clients/typescript/test/json.test.ts.

**Cost.** None.

**Attempts to break it.** An independent check gave an invalid date to `revoke`, `dryRun`, `replace`, a named parameter and a live query: each was refused, and other subscriptions went on. A caller who turns it into `null` first still gets the default cut.
