# tickets-list-misses-use: a restored inviter listed a used ticket as open, with nobody joined

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A folder was copied, somebody joined, and the copy was restored and synced. The grant was live, and `tickets` said `open`.

**Cause.** The list read only `invites.json`. The history was consulted only when a device tried the ticket.

**Fix.** The list matches each place's date against the device's grants, as an enrolment does.

**Test.** `TestARestoredInviterListsAUseThatOnlyTheHistoryShows` in invite_test.go, which fails without the fix. The independent check's script passes.

**Cost.** A listing walks the device's own operations, as issuing a ticket does.

**Attempts to break it.** An independent check made direct grants just before and after tickets with 1,000 uses, also without `serve` and with the clock set back. None was listed as a use, and each join was listed under its own ticket.
