# Running clients' SQL, and turning writes into row changes

A write runs on a private fork of a snapshot, and SQLite's pre-update hook reports its rows. The real tables
change only by the operation that is built from them. Figures are single runs of the benchmarks in
internal/sqlbox at 1cfead4.

| | µs |
| --- | --- |
| a one-row update, from fork to release | 14 |
| an insert, with its foreign key checked | 16 |
| the update with new SQL text each time | 50 |
| a query of 50 rows | 35 |
| the same on a new connection | 396 |

## The authorizer is not enough

SQLite's authorizer does not hear of every use of a table. A join with `USING` or `NATURAL`, and
`INSERT INTO t SELECT * FROM u`, can read one without a word: with only the authorizer, `TestEscapes` fails.
Refusing any text that looks like an internal name would refuse innocent strings, and reading the compiled
program costs a second compilation of every statement (both only reasoned about). Instead, where such text
occurs, it is spoiled and the statement is compiled again. If it still compiles, that was no table's name.

## Does SET read the counter?

`quantity = quantity - 5` adds, and `quantity = 40` recounts. Looking for the word is wrong for
`excluded.quantity`, for `(SELECT sum(quantity) FROM ...)` and for a joined table's column. Rather than repeat
SQLite's rules of scope, we cut out the expression and compile it against the table without that column. If
that fails, it read the counter. So a subquery that looks the same row up again by its key is a recount.

## Not STRICT

The plan was STRICT tables. But SQLite checks every row of one when a column is added (known from its source,
not measured). Affinity makes the same conversions, and capture refuses what is left.

## Memory

The driver panics when SQLite runs out of its 64 MB, or of stack, as 400 nested subqueries do. That becomes an
error, and the connection is replaced. Transactions that were kept survive, as their pages are outside SQLite.
SQLite's heap never shrinks and cannot be measured, so a connection is also dropped after a statement that took
over 20 ms: filling memory takes time.

## Known limits

- SQLite looks at the deadline between instructions. One call of a function with quadratic cost, such as
  `instr` or `LIKE` on values of many megabytes, runs to its end. Only holders of the API's token can send one.
- A fork holds only the rows that show. Deleting a parent hides its children from later statements, but
  children that a re-inserted parent brings back appear only once the operation is applied.
- Foreign keys are checked after each statement, and CHECKs on the net change of the transaction.
