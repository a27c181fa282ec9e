# dismissal-undoes-applied-write: a dismissal on an offline device took an applied delivery out of its row

**Status:** fixed.

**Found by.** An independent check of settlements, on real processes.

**How it showed.** One coordinator applied a stranded 5, and another dismissed it. Every replica showed 0, and listed nothing (P151, P148).

**Cause.** The deepest settlement decided, whether or not it applied anything, and whatever it had seen.

**Fix.** A dismissal of rules 3 has no bearing on what counts. The rows of rules 2 are frozen, so there the write is listed again, until someone who holds both settlements decides.

**Test.** `TestADismissalUndoesNoApplication` and `TestUnderRulesTwoAnApplicationThatADismissalUndidIsListedAgain`.

**Cost.** Under rules 2, earlier builds do not list that write.

**An independent try at breaking it.** Over 2,000 random applications and dismissals on devices that were apart; replicas agreed on rows, and the new builds on conflicts. Two older bugs showed (delete-revives-lapsed-application, tightening-hides-settled-row).
