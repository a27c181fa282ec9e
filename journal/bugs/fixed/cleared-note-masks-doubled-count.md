# cleared-note-masks-doubled-count: dismissing a cleared note also settled its write's doubled count

**Status:** fixed.

**Found by.** An independent try at breaking the listing in [first-count-still-wipes-note](first-count-still-wipes-note.md), on real processes. That listing had caused it.

**How it showed.** An insert had doubled a total, and another had cleared its note. Only the note was listed, and after its dismissal nothing was (P148).

**Cause.** A write has one kind at a time, and a dismissal did not say which it was of.

**Fix.** The marker that dismisses lapsed values has a lift, which markers have never used. It settles only those values, and no other marker settles them.
To list the count first would have lost the note in the same way.

**Test.** `TestUnderRulesTwoDismissingAClearedNoteLeavesItsCountListed`, and the slow model.

**Cost.** Earlier builds take that marker for any dismissal, so their lists lack the count.

**An independent try at breaking it.** The note applied and the count dismissed, and the reverse, with the released program as a peer; the count was listed each time.
