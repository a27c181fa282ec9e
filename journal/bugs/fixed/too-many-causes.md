# too-many-causes: of 400 reloaded shelters, only 256 got their children back

**Status:** fixed.

**How it showed.** A thief deleted shelters one by one, and a coordinator loaded the list again in one transaction.

**Cause.** An operation named at most 256 causes, and the writer's own grant silently took the place of the rest.

**Fix.** An insert after a delete needs no cause, so any number of shelters can be loaded again. Rows that a cascade hid do need one. If those of one transaction need over 896 different operations, it is refused as too large, and nothing is saved. The CSV import then splits it by itself. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.
The fix of [many-causes-refused](many-causes-refused.md) has since replaced this one, and the test stays.

**Test.** `TestEveryReloadedRowGetsItsOwnBack` in theft_test.go. It fails without the fix with `got [[256 10240]], want [[1100 44000]]`. The first reproduction now passes.

**Cost.** Such a transaction has to be split. It used to be saved with wrong causes.

**Attempts to break it.** An independent check ran 900 reloaded shelters, and counts the refusal of their supplies as a bug of its own: [many-causes-refused](many-causes-refused.md).
