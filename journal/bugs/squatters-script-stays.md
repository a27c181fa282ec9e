# squatters-script-stays: if a page is loaded while another user has its fixed `--api` port, that user's script can get the next link's token

**Status:** open.

**How it showed.** In Chromium, the app's address was loaded while a squatter had the port. Its page left a service worker there. After `serve` had started again on that port, the worker answered a new link with a page of its own, which traded the code.

**Cause.** A browser takes all that ever came from one host and port for one site. Without `--api` each run has a new port, and so is a new site.

**What was tried.** [fixed-port-gets-token](fixed-port-gets-token.md) cured it for a squatter who only listens, or reads what was stored. The rest was thought through, and not built. `Clear-Site-Data` does not end a script in a tab that is still open.
A new name under `.localhost` for each run would be a new site, but a browser may try `::1` first, where another user can listen even while `serve` runs.

**Why no fix is possible.** That is, while pages keep one address on a port that others can bind. The squatter's script has the app's own origin, and can fetch and run the app's own code on a link that it intercepts. The replica then gets the
same requests as from the app, and must accept them from one and not from the other. The cure is to give pages a new port at each run, which is what leaving out `--api` does.

**Test.** `TestBugASquattersScriptGetsTheNextLinksCode` in e2e/field is expected to fail, with "the squatter's script has this run's token".

**Attempts to break it.** An independent check ran the test, which fails as it says, and tried the argument by reading. It holds for one origin. A new name under `.localhost` for each run, with `serve` bound
to `::1` as well, would answer the objection above. But that too is a new site at each run, with none of what the app has stored, and not every browser resolves such names. It was not built.

An independent check noted that the argument itself names a fix: serve pages on a new port at each run, even when `--api` fixes the port for programs. That costs a remembered sign-in across restarts, which is why people fix the port. It is a choice that has not been made, and no law, so the bug stays open.
