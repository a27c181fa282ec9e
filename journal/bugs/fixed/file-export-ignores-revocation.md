# file-export-ignores-revocation: `export --except` gave a revoked device the root beyond its revocation, and withheld the revocation

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A revoked volunteer asked for a file. It brought a shelter that was added later, and not her revocation, so she went on writing. The error that a failed `holdings --json` prints was also taken for holdings, and the export then had every group.

**Cause.** The export looked only at the key's live groups.

**Fix.** It ends at a former member's revocation, includes each lost group up to the revocation there, and refuses a key whose revocation is known by a notice. The command refuses holdings that name nothing.

**Test.** `TestAnExportForAFormerMemberEndsWithItsRevocation` in groups_test.go, and `TestTheErrorOfAFailedCommandIsNotTakenForHoldings` in internal/cli. Both fail without the fix, and the independent check's script passes. The case of a notice has no test.

**Cost.** None known.

**Attempts to break it.** An independent check found that it holds for a revoked hub, one lost group of two, a move between groups, a withdrawal and a database without groups. But the root still goes, beyond the revocation, to a key whose grant fell with its granter's, and to a revoked volunteer if the exporter has only the notice (`file-export-feeds-cancelled-key`).
