# damaged-copy-counts-as-shared: a value counts as shared though its keeper's copy is damaged

**Status:** fixed.

**Found by** a review of what [the rule for a value's last copy](../../custody-of-values.md) leaves out.

**How it showed.** One bit of a hub's copy of a photo was flipped, and the hub was restarted. Twenty minutes into a new link, the author counted no unshared value, and the hub could not read the photo. An owner who wiped the author then would lose it.

**Cause.** `answerAudit` in internal/values/words.go says that it keeps a value if the vault's entry is whole. It reads none of the value.

**Fix.** A keeper reads its copy before it answers an audit. A reading stands for ten minutes, and never for a later link. The reading has its own goroutine, so the link goes on serving, and all links take turns.
A link that lasts is audited again each day.

**Test.** `TestAValueIsMendedOrUnsharedOnceItsKeepersCopyIsDamaged` and `TestAKeeperReadsItsCopyOnEachLinkAndEachDay`, in internal/values.

**Cost.** On each new link a hub reads and hashes that author's values, which is at most one quota. That takes one core at most, and the author's `sync` waits for it.

**Rejected.** Reading the values in the background, which only shortens the time for which the count is wrong.

**An independent try at breaking it.** A running keeper's small and large values were damaged near their ends, and two files swapped, while the author was paused; after the author's sync all four were sound there.
