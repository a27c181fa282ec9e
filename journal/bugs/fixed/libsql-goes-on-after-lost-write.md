# libsql-goes-on-after-lost-write: a libSQL call saved half a transaction after `lost_write`

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A pipeline's `BEGIN` got `lost_write`, and its later statements were each saved alone.

**Cause.** A refusal of the token was not among the failures that stop a call's later statements.

**Fix.** It is, and so is the refusal of a forged or foreign token.

**Test.** `TestAPipelineSavesNothingAfterItsTokenIsRefused` in internal/api.

**Cost.** None.
