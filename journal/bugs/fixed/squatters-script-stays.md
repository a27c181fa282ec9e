# squatters-script-stays: if a page is loaded while another user has its fixed `--api` port, that user's script can get the next link's token

**Status:** fixed.

**How it showed.** In Chromium, the app's address was loaded while a squatter had the port. Its page left a service worker there. After `serve` had started again on that port, the worker answered a new link with a page of its own, which traded the code.

**Cause.** A browser takes all that ever came from one host and port for one site. Without `--api` each run has a new port, and so is a new site.

**What was tried.** [fixed-port-gets-token](fixed-port-gets-token.md) cured it for a squatter who only listens, or reads what was stored. The rest was thought through, and not built. `Clear-Site-Data` does not end a script in a tab that is still open.
A new name under `.localhost` for each run would be a new site, but a browser may try `::1` first, where another user can listen even while `serve` runs.

**Why pages cannot keep the port.** The squatter's script has the app's own origin, and can fetch and run the app's own code on a link that it intercepts. The replica then gets the
same requests as from the app, and must accept them from one and not from the other. The cure is to give pages a new port at each run, which is what leaving out `--api` does.

**Fix.** With a fixed `--api`, `serve` also listens on a free port of loopback, and the links of `app` and `console` lead there. `--fixed-port` asks for the old link.

**Test.** `TestASquattersScriptGetsNoLaterLink` in e2e/field, which was expected to fail until then.

**Cost.** Without that flag a restart needs a new link, and a page cannot be reached through a forwarded port. Pages are now as safe as without `--api`, and no safer: a squatter whose page is loaded could plant scripts on many ports, and hope that a later run draws one. That was not tried.

**Attempts to break it.** An independent check ran the test, which fails as it says, and tried the argument by reading. It holds for one origin. A new name under `.localhost` for each run, with `serve` bound
to `::1` as well, would answer the objection above. But that too is a new site at each run, with none of what the app has stored, and not every browser resolves such names. It was not built.
