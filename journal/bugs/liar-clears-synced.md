# liar-clears-synced: a member that names a false operation keeps its own peers from saying `synced`

**Status:** open.

**How it shows.** A member states an id that no operation has, and hangs up. The replica that heard it is not `synced` in that partition until the key is revoked or the owner gives `--give-up-lost-work`. Its alert names the member. It answers, and takes writes, all the while.

**Why it is open.** An honest phone that names a write and loses its link sends the same bytes, and `synced` must stay false for that one. A signed header would not tell them apart, since a liar can sign an operation and withhold it. A timer would make `synced` true while a real write is missing. So the flag errs on the safe side. The word [no longer reaches newcomers](fixed/false-head-spreads-to-joiners.md).

**Test.** `TestBugALiarsWordDoesNotOutlastItsLink` in internal/coverage.
