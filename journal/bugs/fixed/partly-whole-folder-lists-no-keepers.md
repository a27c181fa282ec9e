# partly-whole-folder-lists-no-keepers: a folder that answered for some groups left no list of keepers

**Status:** fixed.

**Found by.** An independent reading of the code for old disks. A test with played links then showed it. It was not tried on separate processes.

**How it showed.** A restored device took writes in its whole groups while it waited for another. It told no peer of the members that it met meanwhile, so a second restore would not have asked those.

**Cause.** The list was left only once the folder answered for all its groups.

**Fix.** The list is left once the root is whole. By then every keeper has been asked, and has handed back the list that it had.

**Cost.** None.

**Test.** `TestAFolderThatAnswersInPartLeavesItsListOfKeepers` in internal/node.
