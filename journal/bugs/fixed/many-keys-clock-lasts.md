# many-keys-clock-lasts: a fast clock outlasts its revocation if several stolen keys work together

**Status:** fixed.

**How it showed.** 129 stolen keys write one row at the greatest time, and an honest device writes it before they are revoked. The row keeps that time, as every such row did before [lifted-clock-lasts](lifted-clock-lasts.md) was fixed.

**Cause.** A change has at most 128 anchors, and needs one for each key that is ahead. It must still beat the rest, so it takes on their time for good. By reading, the same bound has two more effects:

- A transaction has 4,096 anchors, which its changes share. One that writes more such rows than that takes on the time in the rest.
- A change anchors on cancelled writes of 16 keys at most. A revived write of a seventeenth can beat it.

Two keys can also abuse the anchors that stand for many writes. One writes the row with a fast clock. The other claims that time by an anchor on a write that the first key's owner had made to the row, just as an honest
writer would who had run out of anchors. Honest writes take that anchor over, and the time lasts if the revocation keeps the owner's write.

**What was tried.** Anchors were built, and then anchors that stand for many writes of one key, which cure the case of one thief. A greater limit only moves the bound, and lets a thief make every honest write to the row larger.
To doubt a shared anchor once its write is no longer ahead was built too, and was worse: it hung the time on the honest write that carried the anchor, in a third of the histories of a search with two thieves.
An anchor that named its carrier too would be exact, but every honest writer would then add more. Without any limit the fold would have to work out from the graph what each write had seen, at a cost that a liar chooses.

One more design was reasoned about, and not built. In place of anchors, a change would carry a version vector of the row's writes, as an insert's ends are, and take the greatest time of the live writes that it covers.
A dot for anyone would cover any number of keys, and no change would state a time for another to inherit, so the accomplice would have nothing to claim. It is a new rule for the order of writes, and two things stand in its way.
That dot also covers shallower writes that the writer has not seen, which it would then beat. And the change stream places a write from the log alone, by reading the operations that its anchors name, whereas a vector needs the row's whole history.

Two more attempts were built. Each passed the test of 129 keys, left the accomplice's as it was, and failed on a history that is right now.

- The writer anchors on the latest 128 writes, and does not take on the time of the rest. An honest device whose clock is ten minutes fast adds 4, 128 thieves write at the greatest time, and the founder, who holds all that, recounts 40.
  After the revocations the count is 44: the recount has lost to a write that it had seen.
- The writes that do not fit share one anchor for anyone, which follows every shallower live write from a given time on. That is the dot above, used only on overflow. 128 thieves write five seconds ahead, and one at the greatest time.
  The founder recounts 40, and revokes them. A volunteer who has been offline then adds 60, and the count stays 40: the recount follows an addition that it never saw. To start that anchor further ahead would only put the loss off until then.

Anchors that name writes cannot be exact with any bound. A change must follow each of n writes for just as long as that one is live, and any one may be the honest one, so it depends on n verdicts.
To refuse the write would let thieves lock a row until they are revoked, and would stop a device with a slow clock from writing a busy row.

**Fix.** [An anchor may name an author](../../anchors-on-authors.md), and gives only a time that a live write of that author has. A change has one for each key that is ahead. Two bounds remain, and docs/protocol.md states them: a transaction has 12,000 anchors, and a change has 16 on authors whose writes are all cancelled.

**Test.** `TestTheClocksOfManyThievesDoNotOutlastThem` and `TestAnAccompliceHangsNoThiefsClockOnAKeptWrite` in acceptance/rows/clocks_test.go.

**Under rules 1.** The writer refuses a write that has too few anchors, or that would take over a shared anchor whose own write is not ahead. The error names the raise, and revoking the thieves ends the refusal too.
`TestUnderRulesOne` runs both tests above. Under later rules, a transaction that needs over 12,000 anchors is refused likewise.

**Cost.** Under rules 1, thieves can keep honest writes from a row until they are revoked or the rules are raised. So can one fast clock that has written the row over 128 times, until its time has come.
