# late-write-fails-check: a row that passed an older wording of a CHECK shows, though it fails the present one

**Status:** open.

**How it showed.** A founder changes `CHECK (cots >= 0)` to `CHECK (cots BETWEEN 0 AND 100)`. A device that has not heard of that, or a liar, writes 500, and
the row shows. docs/schema.md says so, but docs/guarantees.md promises that every read satisfies each `CHECK`.

**Cause.** A value is valid if it passes any wording, since its writer may not have heard of the last.

**What was tried.** Rows that the founder holds now stop the change: [tightened-check-shows-failing-rows](tightened-check-shows-failing-rows.md). The rest was
only reasoned about. To hide or cancel such rows would lose honest work. To refuse every tightening needs a proof that one condition implies another, and would
refuse most honest loosenings too.

A row that is hidden when the `CHECK` is tightened is not tried, and can come back with a revocation. To try such rows would let one that a cascade removed long
ago stop the change.

**Test.** `TestBugLateWriteFailsCheck` and `TestBugRevealedRowFailsCheck` in bug_late_write_fails_check_test.go are expected to fail.
