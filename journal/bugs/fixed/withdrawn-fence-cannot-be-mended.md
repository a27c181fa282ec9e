# withdrawn-fence-cannot-be-mended: `appoint` could not mend a group after a fence was withdrawn

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** It refused, and the remedy that it named changed answers.

**Cause.** The doomed decision and the kept ones were on one chain, under different grants, and the cut was for the key.

**Fix.** Each grant is cut apart. The message names the doomed operation, and the withdrawal's dry run warns of the halt. See [the rule](../../answers-stand.md).

**Test.** `TestAWithdrawnFenceOfADeciderThatWasAppointedAgainCanBeMended`.

**Cost.** None.
