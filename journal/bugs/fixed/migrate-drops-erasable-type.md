# migrate-drops-erasable-type: a migration could make an erasable column plain, and its photos were then erased

**Status:** fixed.

**Found by** an independent check of schema changes.

**How it showed.** A whole schema lacked the word on one column. The preview said only "change a column".

**Cause.** The two types count as one for validity, and the census went by the name.

**Fix.** A founder's device refuses that change before it signs. For changes that are signed already, a handle now names its value in any column.

**Test.** `TestAMigrationCannotMakeAnErasableColumnPlain`, and `TestAHandleInAPlainColumnKeepsItsValue`.

**Cost.** None. Validity is unchanged.

**What failed, and wrong guesses.** The refusal goes by names, so one text that renames a column and changes its type gets past it. The values are then kept all the same.

**An independent try at breaking it.** Four other types were each refused; a rename beside a concurrent move and edit lost no value.
