# busy-key-inherits-children: a key that over 32 devices have saved passes its children to the next row

**Status:** open.

**Found by.** An independent check of large rows and tables, on real processes.

**How it showed.** 36 phones saved a shelter with `REPLACE`, and a task was added. A laptop that had been offline meanwhile deleted the shelter and entered another under its key. The new shelter had the task.

**Cause.** A reference covers the inserts of all but 32 authors with one dot for anyone (`insertsSeen`). That dot also covers the laptop's insert, which is shallow.

**Fix.** None yet. Leaving the dot out was tried, and passes this bug's test. But a thief can then push the honest insert out of every reference with 32 puppets, and honest children are hidden once the thief is revoked: `TestAChildOutlastsTheManyKeysThatReplacedItsParent` fails. The writer cannot tell phones from puppets.

**Test.** `TestBugABusyKeyThatIsUsedAgainInheritsNoChild`.

**Cost.** None.

**Left to try.** Under a new rules number, a reference could name the parent's lives too, so that its dots count only within those. Using all 128 dots would only move the threshold.
