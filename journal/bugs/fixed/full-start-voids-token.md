# full-start-voids-token: a start on a full disk put a token back to generation 0

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** After such a start a client's token no longer showed a rollback.

**Cause.** The durable generation was known only from a save that had succeeded in the same run, and any other generation replaced a receipt.

**Fix.** The start takes the generation from the floor that it reads, and a receipt never gives way to an earlier generation.

**Test.** `TestALogsReceiptStaysWhileItMayShowARollback` in internal/coverage/receipt, and `TestAStartOnAFullDiskKnowsItsGeneration` in internal/node.

**Cost.** None.
