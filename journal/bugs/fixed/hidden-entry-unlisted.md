# hidden-entry-unlisted: a saved insert was in no row, no hidden row and no conflict

**Status:** fixed.

**Found by.** A stress test of caf34bae on real processes.

**How it showed.** Ann's row, with 4 cots, lost a `UNIQUE` value and was hidden. Bob entered its key again with 128, under a parent that was deleted meanwhile.
The only conflict showed Bob's 128, yet applying it restored Ann's 4. Dismissing it left her write unlisted.

**Cause.** A hidden conflict stood for every write that a restore would bring back, but people see only one write and one hidden row for each key.
The write was the key's last, even if its life was hidden for another reason. And the hidden row has only the key's latest lives.
The search for lost amounts missed that, since its judge restored every row before it looked.

**Fix.** The listed write is the last in a life that a restore brings back. And a conflict stands only for the writes that `tidewatch_hidden` shows: any other is listed as `stranded`, until it is settled or a restore brings it back.

To fix only the first was not enough. An addition to Ann's row stayed out of sight, and so did her whole row if Bob's lost a value too. To list each hidden life in `tidewatch_hidden` would have shown them, but one dismissal would still have let go of two people's rows.

**Test.** hidden_lives_test.go in internal/testing/acceptance/rows. The judge of `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` now also demands that each amount can be seen before any restore.

**Cost.** If a hidden row's conflict was dismissed and a child's key is entered again, the child's old writes are listed once more.
