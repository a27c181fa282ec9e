# overrun-application-outlasts-its-author: under rules 2, an applied write could outlast its author's revocation

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [reused-key-undoes-applied-write](reused-key-undoes-applied-write.md), on real processes. That fix had caused it.

**How it showed.** A stranded note whose key had a new row was applied to another row. Its author was then revoked, and the note stayed (P149, P84).

**Cause.** No application of such a write counts under rules 2, so the settler wrote the values as its own, and did not say so.

**Fix.** That settlement is refused, unless the request gives the values. Given values are documented as the settler's own.

**Test.** `TestUnderRulesTwoANewRowUnderItsOldKeyLosesNoWrite`. The check's script takes the refusal for a failed set-up, and so exits with 2.

**Cost.** That refusal.

**An independent try at breaking it.** Under rules 2 and 3, four kinds of write were applied, their keys were entered again offline and deleted, and their author was revoked; every value went. The refusal itself was not tried.
