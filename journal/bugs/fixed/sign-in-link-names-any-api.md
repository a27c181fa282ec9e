# sign-in-link-names-any-api: one link sent all of an app's writes to a stranger

**Status:** fixed.

**How it showed.** After a visit to `APP/#code=x&api=https://stranger.example`, the app sent what the user entered to that server, and was told that it was saved.

**Cause.** `signIn` believed any `api` in a link, and replaced the saved connection with it.

**Fix.** A page that a replica serves, which it finds out by `/readyz` at its own origin, ignores `api`. Loopback alone would not do, since other apps on a phone can listen there. Any other page takes only the origins that the app lists in `apis`.

**Test.** Two tests whose names begin "a link" in clients/typescript/test/access.test.ts. They fail without the fix. The first reproduction now passes.

**Cost.** A page that no replica serves must list its API in `apis`, so that API needs a known port.

**Attempts to break it.** An independent check tried a link to another port on loopback, from a page that no replica serves. The first fix followed it, so any user of the machine could still take the app's writes. The independent check removed that default, and the second test fails with it, with "Missing expected rejection". Nobody else has attacked that change yet.
