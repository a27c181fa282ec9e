# planted-grant-before-the-founders: a new steward wrote under a lead's planted grant that had reached it before the founders'

**Status:** fixed.

**How it showed.** While [planted-grant-arrives-first](planted-grant-arrives-first.md) was attacked. A steward with no ticket fetched a stolen lead's grant of coordinator before its own, and enrolled people under that. The lead could then cancel a steward's work.

**Cause.** `home` went by the founders' grant, but the choice of a grant for a write still went by arrival until the key had written.

**Fix.** Each of a key's grants from the founders goes ahead of anyone else's of a lesser role or scope, but for the one that the key began with and those of its tickets (`foundersFirst` in ledger/home.go).

**Test.** `TestTheFoundersGrantIsUsedThoughAPlantedOneComesFirst` in internal/core/ledger/planted_test.go. It fails without the fix, naming the planted grant as used.

**Cost.** None known. A device whose own grant is not the founders', and that has neither a ticket nor a write, still goes by arrival: see [planted-grant-chosen](planted-grant-chosen.md).

**Attempts to break it.** An independent check found it incomplete. Only the key's first grant from the founders was moved, so a key that they had made an observer and then a steward wrote its rows under a coordinator's grant that a lead had planted in between. Now each of their grants goes ahead of anyone else's lesser one. `TestALaterGrantFromTheFoundersIsUsedBeforeAPlantedOne` failed before that, naming the planted grant. Nobody has attacked this addition.
