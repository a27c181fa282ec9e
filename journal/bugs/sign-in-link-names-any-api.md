# sign-in-link-names-any-api: one link sent all of an app's writes to a stranger

**Status:** fixed.

**How it showed.** After a visit to `APP/#code=x&api=https://stranger.example`, the app sent what the user entered to that server, and was told that it was saved.

**Cause.** `signIn` believed any `api` in a link, and replaced the saved connection with it.

**Fix.** A page that a replica serves, which it finds out by `/readyz` at its own origin, ignores `api`. Loopback alone would not do, since other apps on a phone can listen there. Any other page takes only an address on its own machine, or only those that the app lists in `apis`.

**Test.** Two tests whose names begin "a link" in clients/typescript/test/access.test.ts. They fail without the fix. The first reproduction now passes.

**Cost.** A page whose API is on another machine than the browser, and at another origin than the page, must list it in `apis`.

**Attempts to break it.** None yet.
