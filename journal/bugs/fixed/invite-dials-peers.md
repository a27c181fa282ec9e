# invite-dials-peers: `invite` and `replace` dialled the added peers though `serve` was not running

**Status:** fixed.

**How it showed.** operating.md says that such a command dials nobody. A write that had been made offline reached a peer while `invite` had the folder.

**Cause.** The command joins the network in order to learn its addresses for the ticket, and that also dialled every peer that had been added.

**Fix.** It joins with `Options.NoDialling`.

**Test.** `TestATicketIsIssuedWithoutDiallingAnyone` in internal/cli/sync_test.go. It fails without the fix with "the command has dialled a peer".

**Cost.** None known.

**Attempts to break it.** An independent check ran its test again, and otherwise only read it. Learnt and lost addresses are dialled only by discovery, which is off, and the mesh hands them back unchanged to be saved. Nothing was found.
