# schema-transaction-arrives-in-parts: another device can show a part of a transaction that changes the schema

**Status:** fixed.

**Found by.** The listing of the promises, as the third of the documents' contradictions. A later reader of the documents saw that it had only been explained, and not fixed.

**How it showed.** A sole founder takes 10 from one row, adds a column, and gives 10 to another row, in one transaction. A device that has received only its first operations shows a total of 0, against P42. It is right once the rest arrive.

**Cause.** An operation has either rows or a schema change, and its rows are judged under the catalog of its past. So such a transaction is several operations, and nothing marks them as one.

**What was tried.** Nothing was built. To refuse such transactions would take back P72, which ORMs' migrations rely on. To hold the first operations back until the last arrives needs a new field,
and a rule that no operation may build on a part, which is a change of validity in the ledger, the sync protocol and every model.

**Fix.** Under rules 2 the transaction is one operation: a schema change that carries the rows. One that writes a group's rows, or is too large for an operation, is refused. Under rules 1 a transaction that would be several operations is refused at its commit, and saves nothing. What an earlier build signs can still arrive in parts. See [schema-transactions.md](../../schema-transactions.md).

**Test.** `TestATransactionThatChangesTheSchemaArrivesWhole` in internal/testing/acceptance/schemas/transaction_test.go.

`TestUnderRules1ATransactionThatWouldArriveInPartsIsRefused`, beside that test, holds the refusal.

**Cost.** Under rules 1, an ORM that wraps its migration in a transaction fails until the founders raise the rules.

**An independent try at breaking it.** A transfer between counters around a new table, column and index; it was one operation, and the peer's total was right.
