# damaged-copy-counts-as-shared: a value counts as shared though its keeper's copy is damaged

**Status:** open.

**Found by** a review of what [the rule for a value's last copy](../custody-of-values.md) leaves out.

**How it showed.** One bit of a hub's copy of a photo was flipped, and the hub was restarted. Twenty minutes into a new link, the author counted no unshared value, and the hub could not read the photo. An owner who wiped the author then would lose it.

**Cause.** `answerAudit` in internal/values/words.go says that it keeps a value if the vault's entry is whole. It reads none of the value.

**What was tried.** No fix has been built.

**Left to try.** Call `verify` before that answer. It would read all of an author's values on a new link, so it must be paced, and the audit must wait for it. Reading the values in the background would only shorten the time for which the count is wrong.

**Test.** `TestBugAValueIsMendedOrUnsharedOnceItsKeepersCopyIsDamaged` in internal/values is expected to fail. It has real keepers, with modelled disks, links and time.
