# planted-grants: planted grants cut a member off from its own groups

**Status:** fixed.

**How it showed.** A lead of the south gave 4,096 grants to a steward, or to a volunteer of the north. The victim then followed only the south, and said that it was synced.

**Cause.** `Access` looked at the newest 4,096 of a key's live grants, and the key's group and its credentials came from the newest 64.

**Fix.** `authority.State` lists each key's live grants by scope, oldest first, so any number in one scope counts once, and a grant for `*` is found at once. The key's group and credentials come from its earliest grant. A message can name 4,096 groups, so of more than that a key reads those that it was given first, and not the first in the alphabet.

**Test.** `TestPlantedGrantsTakeNoGroupAway` in internal/core/ledger/access_test.go. It fails without the fix with "a steward with the scope * may not read every group", and three more. The first reproduction now passes.

**Cost.** One more table entry in memory for each key and scope, and one SHA-256 whenever a grant is made, ended or read at a start. With 400,000 grants to one key, a start and their cancellation each took about a third longer, on a busy machine.

**Attempts to break it.** An independent check attacked the table of ranks with `TestPlantedGrantsLetNoRankDoWhatItCannot`, in one group and in several. Each rank from observer to steward plants every role on itself and on each member that it does not outrank, tries to write in both groups and to change the schema, revokes what it can, and is revoked. No victim lost work or its group, and no thief gained a right. Planting in order to mark did cross groups, and is fixed as [marks-in-another-group](marks-in-another-group.md). A planted grant that arrives first is open as [planted-grant-chosen](planted-grant-chosen.md). The rows for founders and for keys with no grant were only read.
