# many-keys-clock-lasts: a fast clock outlasts its revocation in a row that more keys wrote than a change has anchors

**Status:** open.

**How it showed.** 129 stolen keys write one row at the greatest time, and an honest device writes it before they are revoked. The row keeps that time, as every such row did before [lifted-clock-lasts](lifted-clock-lasts.md) was fixed.

**Cause.** A change has at most 128 anchors, and needs one for each key that is ahead. It must still beat the rest, so it takes on their time for good. By reading, the same bound has three more effects:

- A transaction has 4,096 anchors, which its changes share. One that writes more such rows than that takes on the time in the rest.
- A change anchors on cancelled writes of 16 keys at most. A revived write of a seventeenth can beat it.
- An anchor that stands for several of one key's writes is no longer told from a lie once real time has passed the first of them. If someone writes the row then, before the revocation, the last one's time stays.
  For one key that is at most twice as far ahead as the first was. It grows with the number of keys.

**What was tried.** Anchors were built, and then anchors that stand for many writes of one key, which cure the case of one thief. A greater limit only moves the bound, and lets a thief make every honest write to the row larger.
Without any limit the fold would have to work out from the graph what each write had seen, at a cost that a liar chooses.

**Test.** `TestBugTheClocksOfManyThievesOutlastThem` in bug_many_keys_clock_lasts_test.go is expected to fail.
