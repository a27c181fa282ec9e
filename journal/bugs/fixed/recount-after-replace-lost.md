# recount-after-replace-lost: a recount in a statement of its own was not saved if its transaction had replaced the row

**Status:** fixed.

**How it showed.** `REPLACE` of a row that held 40, and then `UPDATE t SET quantity = 40`, showed 44 after another device's earlier addition. That is just what the warning of [same-recount](same-recount.md) tells an app to do.

**Cause.** An update of a row that the transaction had inserted kept only the values, and forgot that one was a recount.

**Fix.** It remembers that. The answer then has no warning either.

**Test.** `TestARecountCountsAfterItsTransactionHasReplacedTheRow` in intent_test.go. It fails without the fix with "[[44]], want [[40]]".

**Cost.** None known.

**Attempts to break it.** An independent check compared 49 pairs of statements in one transaction and in two. This case held, but a `REPLACE` before or after an addition lost another device's addition, one after a recount lost the recount, and two devices' recounts of a row that each had just inserted added up.
