# fixed-port-gets-token: with a fixed `--api` port, whoever takes that port while `serve` is stopped can get a page's token

**Status:** open.

**How it showed.** With `--api 127.0.0.1:7401`, the token that a page is given still works after a restart. A page that is left open sends it to whoever listens on that port meanwhile, which any user of the machine can.

**Cause.** docs/apps.md promises that such a page stays signed in across a restart, so it must keep something that lasts. A browser gives that to any script from the same port.

**What was tried.** Tokens that end with the run cured it where the port is not fixed: see [stale-address-gets-token](stale-address-gets-token.md). Having the listener prove itself is no cure here, since the stranger serves the page at its next load. So it can be fixed only by signing every page out at each restart, which takes that promise away, or by a port that other users cannot bind.

**Test.** `TestBugAPagesTokenOutlastsTheRunOnAFixedPort` in internal/cli, which is expected to fail.
