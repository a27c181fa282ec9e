# hidden-childs-photo-erased: the photo of a hidden row's child was erased, if the child's key showed by another life

**Status:** fixed.

**Found by** an independent check of the core, on the real program.

**How it showed.** Two phones registered one evacuee. The later entry had a photo, under a shelter that then lost its `UNIQUE` name. Every device erased the photo while the conflict was listed, and the restored row named a value that was gone.

**Cause.** `Cells.Find` looked only at the values of the whole row, to which a hidden life gives nothing. The write awaited a restore, so no conflict listed it either.

**Fix.** A write also names its value if it would be in its row once the listed hidden conflicts are applied, and no later write would replace the value there. That is the test that keeps the write off the list of conflicts, so it covers grandchildren and keys with several hidden lives.

**Test.** `TestTheChildOfAHiddenRowKeepsItsValueThoughItsKeyShows`, in internal/testing/acceptance/values. It also demands that a replaced photo is erased, and the rest after a dismissal.

**Cost.** A sweep judges the lives above each write of a handle that is in no row.

**An independent try at breaking it.** Three lives of a grandchild, each with a photo, under parents that clash on a UNIQUE, with a kill; all photos outlasted five waits, and each restored row had its own.
