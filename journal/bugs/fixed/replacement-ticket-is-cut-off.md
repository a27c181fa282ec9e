# replacement-ticket-is-cut-off: a replacement ticket was refused if the revoked device was the only peer

**Status:** fixed.

**How it showed.** With two devices and no `serve` running, the ticket of `replace` was refused as "cut off".

**Cause.** The replica counted its remembered peers before it dropped the revoked ones, and so waited to meet a peer when none was left.

**Fix.** It counts them afterwards.

**Test.** internal/cli/testdata/replace-only-peer.txtar. It fails without the fix with "the inviter has restarted since it issued this ticket". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check revoked one of two peers and replaced the other with no `serve` running, and then killed and restarted the inviter. The ticket worked.
