# asked-name-forgotten: after `invites.json` is deleted, a command trusts a name that a device chose for itself

**Status:** open.

**How it showed.** A device joined with a ticket for thirty under the name `Vera  Lind`, and `grant Vera lead north` was refused. The inviter deleted `invites.json`, which is a documented way to void tickets that have leaked. The same command then made that device a lead without a question, though docs/api.md says that such a name does not count.

**Cause.** Only the book of tickets knows that a name was asked for (`Book.AskedFor`). The history says that the inviter wrote it. [name-shadows-key-prefix](name-shadows-key-prefix.md) lists this as a cost, as it does the pruning of the book.

**What was tried.** No fix yet. The mark should last as long as the name does: in the grant itself, which changes the format, or in a file of its own that voiding and pruning leave alone.

**Test.** `TestBugVoidingTicketsMakesAChosenNameTrusted` in bug_asked_name_forgotten_test.go, which is expected to fail.
