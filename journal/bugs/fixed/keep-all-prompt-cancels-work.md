# keep-all-prompt-cancels-work: at a terminal, `revoke --keep-all` said that nothing would be cancelled, and then cancelled honest work

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** The revoker's clock was an hour fast while three writes arrived, and was then put right. The question said that no operation would be cancelled, and all three were.

**Cause.** While a person reads the question, the command turns the cut into a time, so as not to keep what a thief adds meanwhile. It checked that this revived no more than it showed, but not that it cancelled no more.

**Fix.** It keeps the plain cut if the time would cancel more.

**Test.** `TestKeepingAllBecomesATimeOnlyIfThatChangesNothing` in internal/cli, whose new case fails without the fix. The independent check's script passes.

**Cost.** If the key's writes arrive between the two dry runs, the cut is not turned into a time, and keeps all that is here at the answer.

**Attempts to break it.** An independent check answered the question of `revoke` and `replace` with groups, with a clock that had been an hour fast or slow, and without `serve`. No earlier work was cancelled; where the plain cut is used, a write that arrives during the question is kept.
