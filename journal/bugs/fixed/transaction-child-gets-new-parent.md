# transaction-child-gets-new-parent: an open transaction's child row showed under a parent that it never saw

**Status:** fixed.

**How it showed.** A dose was entered for the patient in bed 7. Before the commit, another device's delete and new insert of that bed arrived. The
dose showed under the next patient.

**Cause.** A child names its parent's generation as of the commit, and not as of the snapshot that its SQL read.

**Fix.** The commit is refused if the generation of a parent that it names has moved meanwhile, or if a row that it replaces has been written. See
[unseen-overwrite](unseen-overwrite.md).

**Test.** The cases "a new parent", "a replaced parent" and "two replacements" of `TestATransactionIsRefusedIfWhatArrivesClashesWithIt` in
intent_test.go. Without the fix they fail with "<nil>, want overloaded". The first reproduction now passes.

**Cost.** That of unseen-overwrite.

**Attempts to break it.** An independent check ran the 288 pairs of [unseen-overwrite](unseen-overwrite.md), with children and
grandchildren inserted or moved while a parent or a grandparent was deleted, replaced or retyped. No child showed under a parent that it had not seen.
