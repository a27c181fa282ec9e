# revoked-joiner-takes-rows: a revoked key with a voided ticket had the inviter hand it the replaced device's rows

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [cut-join-expires](cut-join-expires.md), on real processes. That fix had caused it.

**How it showed.** A replacement's join was cut after its grant. The operator voided the ticket and revoked the new key. That key joined again, and the rows then named it.

**Cause.** The inviter handed rows over for any grant that settled the claim, live or not.

**Fix.** It does so only for a live grant, and never for a voided ticket.

**Test.** `TestARepeatedJoinHandsOverRowsOnlyWhileItsGrantAndItsTicketStand` in internal/node, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check cut the join and then only voided the ticket, or only revoked the key, and killed the inviter before the next try. No rows moved, and with neither they did.
