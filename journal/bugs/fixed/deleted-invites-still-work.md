# deleted-invites-still-work: deleting invites.json voided no ticket while serve ran

**Status:** fixed.

**How it showed.** A device joined with a ticket after the file had been deleted, and the file came back.

**Cause.** The book of tickets was read once, and then written from memory.

**Fix.** Each use of the book first looks for the file. If that was there and is gone, the book is empty.

**Test.** `TestDeletingTheBookOfTicketsVoidsThemAtOnce` in dialling_test.go. It fails without the fix with "joining gives <nil>". The first reproduction now passes.

**Cost.** The folder is listed for each request to enrol.

**Attempts to break it.** An independent check issued a new ticket between the deletion and the join, and renamed the file in place of deleting it. The old tickets were refused. Deleting the file also forgets which names were asked for: see [asked-name-forgotten](asked-name-forgotten.md).
