# asked-name-forgotten: after `invites.json` was deleted, a command trusted a name that a device chose for itself

**Status:** fixed.

**How it showed.** A device joined with a ticket for thirty under the name `Vera  Lind`, and `grant Vera lead north` was refused. The inviter deleted `invites.json`, which is a documented way to void tickets that have leaked. The same command then made that device a lead without a question.

**Cause.** Only the book of tickets knew that a name was asked for. The history said that the inviter wrote it.

**Fix.** The mark is a column of the table of names, and is written together with the name. So it outlasts the book, and a restore from the key alone. A replacement hands it on with the name, and `rename` clears it.

**Test.** `TestAChosenNameStaysMarkedUntilItIsCorrected` in invite_test.go begins with the first reproduction, which failed with "a name that the device chose now counts as the inviter's choice".

**Cost.** The format has changed: a naming sets one more column.

**Attempts to break it.** An independent check had a thief write the name again without the mark, and the inviter then replace the device. That cleared all doubt, and is fixed as [replacement-vouches-for-a-name](replacement-vouches-for-a-name.md).
