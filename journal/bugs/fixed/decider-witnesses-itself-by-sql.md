# decider-witnesses-itself-by-sql: `INSERT INTO witnessed` on the decider confirmed a call with no witness

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** One statement of SQL on any holder of the deciders' role.

**Cause.** No trigger guarded that table.

**Fix.** The gate refuses every write to the six tables but a new call, unless the service makes it. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestNoSQLWritesTheTablesOfProcedures`.

**Cost.** None. A thief's own program can still sign such a row, as the guide says of thieves with that role.
