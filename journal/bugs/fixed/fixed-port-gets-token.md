# fixed-port-gets-token: with a fixed `--api` port, whoever took that port while `serve` was stopped could get a page's lasting token

**Status:** fixed.

**How it showed.** With `--api 127.0.0.1:7401`, the token that a page was given still worked after a restart. A page that was left open sent it to whoever listened on that port meanwhile, which any user of the machine can.

**Cause.** Such a page was to stay signed in across a restart, so it was given the token that lasts, which it both sent and stored.

**Fix.** A login code always stands for a token that ends with the run, so nothing that a page sends or stores works later. A page that stays open keeps a secret in memory, and never sends it. When the next run refuses its token,
it makes a login code from that secret and the run's name, which nobody can foresee. The secret is good at one address only, so a code cannot be relayed to a replica that has moved.

**Test.** `TestAPagesTokenEndsWithTheRunOnAFixedPort` in internal/cli/serve_test.go is the reproduction. Without the fix it fails with "the token that a page would send to a stranger works after a restart".
The last two tests in clients/typescript/test/access.test.ts play the squatter against an open page, and keep a read-only page read-only.

**Cost.** After a restart, a new link is needed for the console, for a page that was closed or reloaded while `serve` was stopped, even with `remember`, and for one that is served over plain HTTP from another machine.
One more call, `POST /v1/logins/secret`, and the header `Tidewatch-Run`.

**Attempts to break it.** An independent check read the page's side and the server's, and found a way round the secret: see [squatter-keeps-connection](squatter-keeps-connection.md).
Its author had found that a squatter who gets to serve the page can lie in wait for the next link: see [squatters-script-stays](squatters-script-stays.md).
