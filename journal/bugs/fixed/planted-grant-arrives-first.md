# planted-grant-arrives-first: the volunteers' app worked for a thief's group if the thief's grant reached the device first

**Status:** fixed.

**How it showed.** A volunteer of the north had a second grant from a stolen coordinator of the south. Her empty replica received that one first, as it may in a first sync or a refetch. The app opened as "volunteer · south", and did not ask.

**Cause.** The app went by the order of arrival. Both grants are valid, and the replica kept nothing that said which the owner had asked for.

**Fix.** A device keeps what each of its tickets came to in `joined.json`, and uses those grants first. The status has `home`: the scope of its last ticket, or else of the grant that its first write used, or else of a grant from the founders.
The last two are in the history, so they outlast a restore from the key alone. The app goes by `home`. Where there is none and the grants are for several groups, it asks, and her first write then settles the question for good.
It no longer stores a suggestion as if the owner had chosen it.

**Test.** `TestTheAppPassesOverAPlantedGrantThatArrivesFirst` in e2e/field/liars_test.go is the first reproduction. It fails without the fix with "her app works for the thief's group, and she was not asked".
`TestTheAppAsksWhichOfTwoGrantsIsMeant` is beside it. `TestADeviceRemembersWhichGrantItsTicketGave` in invite_test.go holds the ticket across a restore, and `TestAHomeIsNotAThiefsChoice` in internal/core/ledger/planted_test.go the rest.

**Cost.** The status and `joined.json` each have one more field, and a backup should have that file beside the key. A device that has no ticket on record, has never written, and holds no grant but the thief's cannot tell that from its enrolment.

**Attempts to break it.** An independent check had a lesser planted grant reach a new steward before the founders', with and without groups. Its writes used the planted one: that is fixed as [planted-grant-before-the-founders](planted-grant-before-the-founders.md). The app and `joined.json` were only read.
