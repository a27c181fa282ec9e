# mirror-garbles-text: text that is not ASCII was garbled in a database that is not UTF8

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** `José` was stored as `JosÃ©` in a WIN1252 database.

**Cause.** The mirror sent UTF-8, and did not say so.

**Fix.** It sets `client_encoding`, and refuses a database that is not UTF8. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestADatabaseThatCannotHoldEveryTextIsRefused` in examples/mirror.

**Cost.** Such a warehouse needs a new database.
