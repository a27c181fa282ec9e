# settle-skips-copy-warning: some commands wrote from a copied folder without the warning

**Status:** fixed.

**How it showed.** It was found by reading. With `serve` stopped, `settle` and `founders change` would sign an operation in a copied folder with neither a question nor a warning,
and so could fork the key. So would `propose` and `submit`, which may first write a merge or some rows.

**Cause.** The command line asks before the calls in a list of those that may sign, and those four were missing from it.

**Fix.** The list has them.

**Test.** internal/cli/testdata/copy.txtar. It fails without the fix with "no match for `has been copied or restored`".

**Cost.** None. A new call that signs must still be added to the list by hand.

**Attempts to break it.** None yet.
