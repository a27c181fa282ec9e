# marks-in-another-group: a coordinator of the south could make the north store cancelled work

**Status:** fixed.

**How it showed.** The coordinator planted a grant in the south on a revoked volunteer of the north, and revoked it with a mark on the volunteer's cancelled work in the north. That work joined the north's history. A coordinator is promised to be unable to act in another group.

**Cause.** A mark had only to be by a revoked grant's key, in any group. A marked operation is wanted, and is exempt from the parent rule.

**Fix.** A revocation is valid only if, for each mark, it ends a grant of that key whose scope covers the mark's group. A plan gives each of its revocations only such marks.

**Test.** `TestAPlantedGrantMarksNothingInAnotherGroup` in internal/core/ledger/planted_test.go. It fails without the fix with "a coordinator of the south has brought cancelled work into the history of the north".

**Cost.** A new rule of validity.

**Attempts to break it.** An independent check ran revocations of five sets of scopes, with marks in a covered, an uncovered and an invented group, each beside another key's grant for `*`. Just the covered ones were valid. A plan that was split over more than 4,096 grants, and one made after a scope's grant had been revoked already, kept all honest work, the second also in 20 orders of arrival. By reading, the rule rests only on the operation's past. No fault was found.
