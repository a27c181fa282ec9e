# give-up-leaves-stranded-repair: `--give-up-lost-work` did not end a repair that had stranded an own write

**Status:** fixed.

**Found by.** The outside check, with seed 27102 and groups.

**How it showed.** The status and `verify` went on advising that very flag, and exports were refused.

**Cause.** A write in `salvage` whose parent is lost for good counted as missing whatever the owner said.

**Fix.** The floor notes the word until the next restore or damage. The write stays in `salvage`, and still counts as unacknowledged.

**Test.** `TestGivingUpLostWorkEndsARepairThatHasStrandedAnOwnWrite` in internal/testing/acceptance/catchup fails without the fix.

**An independent try at breaking it.** 59 stranded own writes, given up through the API before a kill; export and verify passed, the 59 counted as unacknowledged, and all came back with their parent's author.
