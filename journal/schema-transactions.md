# A transaction that changes the schema is one operation

**The problem.** An operation had either rows or a schema change. So a migration that moved an amount, or copied a column and dropped the old one, was several operations, and
[a device could show some of them](bugs/fixed/schema-transaction-arrives-in-parts.md).

| option | outcome |
| --- | --- |
| Mark each part but the last, and hold them until all have come | Not built. A schema change must be in the log before the next part can be validated, so the holding would have to be done in the pool, in imports, in repair and at a torn end of the log, each with a quota that must never refuse for good |
| Treat the parts as cancelled until the last comes | Not built. A version of the schema is never cancelled |
| One operation with a list of steps, each numbered by its own schema | Not built. Every reader of rows takes one catalog for each operation |
| Renumber each step's finished edits for the last schema, and join them | Not built. A reference names its parent's inserts by depth, and one operation has one depth. A child from an early step would have come to point at a parent that a later step deleted and inserted again |
| **One schema change with rows, which are netted as in any transaction** | Chosen |

**The rows.** At each schema change the writer copies its record of the transaction to the next schema (`sandbox/carry.go`). An insert gains the default of a new column, a dropped column or table
takes its writes with it, and an update is completed if a new `UNIQUE` widens its cell. The usual netting then runs once, at the commit. Validation checks the rows under the schema that has the change.
On the wire a zero, which no text's length can be, says that rows come first. So older operations keep their bytes.

**The text.** The statements of one text are not checked strictly in order. `CREATE TABLE` and then `ADD COLUMN` number a rowid differently in one text than in two, and a policy cannot be created and dropped in one.
So the statement `THEN` cuts a text into stages, and each is compiled as a later version would be. A drop and a creation of one policy still share a stage, so that they count as a replacement.

**What is refused now.** A schema change is in the root, so its transaction cannot write a group's rows. The limits of 10,000 rows and 1 MB hold for the whole transaction, and no longer for each run of writes.
A row that the transaction wrote must fit its last schema: a value of over 1 KiB fails if a later statement indexes its column. Each refusal saves nothing, and two transactions do the same work.

The rows that a dropped constraint hides are still deleted in operations of their own, just before. Those change nothing that shows.
A proposal may not carry rows, since its co-signers could not be shown them.

**Evidence.** A test runs random writes and schema changes in one transaction, and compares what it saw with its own device afterwards, another device, the slow model, and a device that ran each statement by itself.
It then adds the writes of a device that was apart, and compares the replicas with the model again. 300 seeds passed.
