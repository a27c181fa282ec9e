# many-causes-refused: a transaction is refused if it enters rows again that over 896 different operations had hidden

**Status:** open.

**How it showed.** 900 stocked shelters are deleted one by one, and loaded again. One transaction that loads their supplies is refused as too large, though it is far below 10,000 rows. It needs no thief. Nothing is saved, and the error says to split it, as the CSV import does by itself.

**Cause.** The fix of [too-many-causes](too-many-causes.md). Each operation in a cause is a parent, and an operation has at most 1,024.

**What was tried.** It was only reasoned about. Several operations would not be one transaction. One operation of each author could stand for the rest, but a cut between them would then give a wrong answer.
A cause could name operations by id, but the fold would have to watch for ids that have not arrived, and a mistake there would split replicas.

**Why the fix stays.** The old bug was worse: such a transaction was saved with wrong causes from the 257th on, and those rows' children stayed hidden after a revocation, without a word.

**Test.** `TestBugATransactionWithManyCausesIsRefused` in bug_many_causes_refused_test.go, which is expected to fail. `TestEveryReloadedRowGetsItsOwnBack` holds that the refusal is clean.
