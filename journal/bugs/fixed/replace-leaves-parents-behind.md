# replace-leaves-parents-behind: `replace` handed over no owned row that had a child

**Status:** fixed.

**Found by.** An independent check of the core promises, on real processes.

**How it showed.** A device owned two notes, keyed by their owner, and a line under one. After its replacement the empty note was the new key's, while the other and its line stayed with the revoked key. Only the inviter's log said so.

**Cause.** Each transaction updated one column. Without `ON UPDATE CASCADE` the parent's update broke the child's foreign key, and the child's had no parent yet, so both were refused.

**Fix.** The columns that foreign keys tie together are updated in one transaction, with its checks deferred (node/handover.go). That includes a column which no policy mentions, if it points at an owner's. If that transaction is refused, each set of tied cells is tried by itself, so one refusal holds up no other rows.

**Test.** `TestAReplacementHandsOverRowsThatPointAtOneAnother` in renew_test.go has three levels of rows and another member's reference, with groups and without. Without the fix it fails with "[[2 2 0 0 0]], want [[4 2 4 2 2]]".

**Cost.** The inviter also rewrites other members' references to the rows that move. Tied rows that no one write can change still stay, and are logged: a row in the root with children in a group, or a set of more than 10,000 changes.

**Attempts to break it.** An independent check tried some twenty schemas, with actions of foreign keys, trees, groups and 4,000 children, and the rows moved or stayed as documented, but for two owner columns that a `CHECK` ties, which stay as they did before. Another member's concurrent edit to a child whose key moves goes with the old row, as it already did under `ON UPDATE CASCADE`.
