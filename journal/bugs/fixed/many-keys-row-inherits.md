# many-keys-row-inherits: dozens of stolen keys can make a row that is entered again inherit its old counts or children

**Status:** fixed. It is what is left of [retyped-row-inherits](retyped-row-inherits.md) and [unseen-child-outlasts-delete](unseen-child-outlasts-delete.md).

**How it showed.** An honest cascade removes a task and its assignment. 256 keys each point that task at a new shelter, and are revoked. When the task is entered again, it has the old assignment. Nothing is lost, and a delete or a recount mends the row.
It first showed with 400 bottles that a delivery of 5 inherited.
From reading, about 30 keys are enough if each enters the row many times with different references, and 17 that each delete its parent can crowd the honest delete out of a cause.
Likewise, if over 32 keys have live inserts of a parent, a child names the rest by depth alone, and can outlast a delete whose writer had seen none of them.

**Cause.** The old row is gone only while all those inserts are cancelled, and an alternative of a cause has at most 256 terms. The writer leaves out one that would need more.

**What was tried.** The writer first took the verdicts that did not fit as final, with 16 terms. A thief could then fill the terms with its puppets, cancel a volunteer's delivery for a while, and have an honest insert end that for good.
Inheriting is the lesser harm, so the alternative is dropped, and the limit was raised. Any signed condition has a bound. The cure is for the fold to decide what a cascade has ended.
That was built for foreign keys inside a primary key, where it mended the bottles, and was taken out again for the reasons in [stale-insert-adds-up](stale-insert-adds-up.md).
[stale-insert-merges-by-column](stale-insert-merges-by-column.md) says what stands in the way for the others.

The bounds on the writer's work no longer apply to the writes that prevail now: see [wrong-clocks-make-row-inherit](wrong-clocks-make-row-inherit.md). The bound on terms is another matter, since it is in the format.
One more kind of term was reasoned about, and not built: that no write which the insert has seen, other than a named one, is live and sets the foreign key. The fold could evaluate that from the row's own history, and it would pass both tests.
But the same keys could then move the row's parent instead, and a term about another row's history has the costs of [option 3](../../stamps-and-theft.md#options).

A further attempt was built. Where an alternative overflows, the writer drops terms about writes that are cancelled now, and its ends leave out every cancelled write, so that a revived delivery is kept.
It passed both of this bug's tests, and kept a delivery that a thief had cancelled for a while. It was left out because it loses honest work in two histories that are right now. In each, 256 revoked keys have written the row too.

- Vera delivers 500 bottles, and Sam adds 30. A thief revokes Vera, which hides the row, and the founder enters 20. After the thief's revocation there are 520, where 550 is right. Sam's addition was live, so the founder's insert ended it.
- Carla moves a task out of a shelter that is then deleted. A thief revokes her, and the founder enters the task again. After the thief's revocation its assignment is gone for good.

No choice of terms can do better. With n cancelled moves by n keys, the old row must come back if any one is revived, and the writer cannot tell which was honest. So the right condition depends on n verdicts, and a cause that names fewer is wrong about one of them.
To refuse the insert would let revoked keys bar that key for ever, since a hidden row can be neither deleted nor recounted.

**Fix.** Each insert begins a [life](../../lives.md) of its key, and a foreign key judges each life by itself. An insert has no cause, so no number of keys can overflow one.

**Test.** `TestNoNumberOfRevokedKeysMakesARetypedRowInherit` and `TestNoNumberOfRevokedKeysMakesARetypedTaskInherit` in acceptance/rows/stale_inserts_test.go.

**Under rules 1.** The fold is frozen, but a refusal no longer bars a key for ever, since the founders can raise the rules. Where an alternative or a term does not fit, the condition keeps a mark in its place.
The writer refuses, and names the raise, if a marked cause does not hold now, or if its transaction has weighed over 16 authors. So it does if a large transaction has no room for the alternative that holds.
It spares tables without counters or children. To refuse every marked cause was a wrong guess: four honest devices reached that within 50 operations.
`TestUnderRulesOne` runs both tests above, and `TestNoNumberOfThievesDeletesMakesARetypedRowInherit`.

**Cost.** Under rules 1, such a key cannot be used until the raise. What earlier builds have signed stays as it is.

**An independent try at breaking it.** Under rules 1, 22 honest devices entered and removed one key in turn; nothing was inherited, and the seventeenth and all after it were refused. One device did so 45 times with no refusal.
