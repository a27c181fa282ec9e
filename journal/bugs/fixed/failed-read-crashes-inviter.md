# failed-read-crashes-inviter: a failed read of the log's index crashed an inviter while it honoured a ticket

**Status:** fixed.

**Found by** [the search that fails each read](../../failed-reads.md), once it had tickets.

**How it showed.** A nil pointer in `Inviter.Honour`.

**Cause.** A look-up that fails gives zeros, so the staged grant's answer had no id. `Honour` used that id inside the save, before anything had asked for the log's error.

**Fix.** `Honour` asks for that error first. The replica then stops as for any failed read.

**Test.** `TestNoFailedOrInterruptedReadErasesAValueOrSpoilsATicketOrADrop`, which tries a ticket at every site.

**Cost.** None.
