# Letting SQLite enforce its own rules

**The problem.** Compared with plain SQLite, 57 of 60 random schemas gave a different answer on one device, without an error. The first version kept
its tables free of constraints, and imitated foreign keys and `CHECK`s beside SQLite: after each statement, or at the end of the transaction. Every
imitation had a corner that SQLite treats otherwise: `OR IGNORE` on a `CHECK`, `changes()` after a cascade, a changed key, a savepoint.

**The choice** (0fe9a9a). The stored tables have their real constraints. The fold's connection turns them off, and a writer's fork turns them on. What is left to us
is to turn what SQLite did into an operation. Mending the imitations one by one was not tried: triggers, `UNIQUE` and deferred keys were still to come, and would have needed more.

It costs a journal on the fork. A one-row update took 14 µs from fork to release, and then 21 (single runs, the second on a busy machine).

## What SQLite has no hook for

| need | options | chosen |
| --- | --- | --- |
| to know what a failed statement or `ROLLBACK TO` took back | a savepoint of ours round each statement; guessing from the error's code, which `RAISE(FAIL)` and `RAISE(ABORT)` share | an empty virtual table in each transaction, which SQLite tells of every savepoint, its own included |
| random keys | `DEFAULT (key())` with `ON CONFLICT REPLACE`, under which `OR IGNORE` still drops a row that gives NULL; `sqlite_sequence`, which only ascends | rewriting the insert to bring its own key. The tables are then ordinary rowid tables |
| no NULL in a key under `OR IGNORE` | two triggers on each table (0fe9a9a), which every connection has to parse | the same rewriting (644a7d4) |
| triggers for the writer and not the fold | temporary triggers on each client's connection (644a7d4). The fuzzer found that those fire in another order, and before `RETURNING` | stored triggers, which the fold turns off. Those of full-text indexes are temporary, so that it cannot |
| `sqlite_master` and the pragmas | filtering the real ones, which show our indexes and `WITHOUT ROWID` | a second, empty database with just the app's schema |

## One call that never ends

SQLite looks for an interrupt between instructions, and `instr()` on megabytes is one instruction. Replacing the quadratic functions was the first idea, but the list kept
growing (`LIKE`, `trim`, `replace`, `json_patch`), and replacing `GLOB` loses its use of indexes. Abandoning the goroutine leaves it burning a core for hours.
This SQLite is Go code over one mapping of memory, so 20 ms after the deadline we protect the mapping. The next load faults, and the fault unwinds as a panic.
It needs a lock round the file's reads and writes, so that no fault happens under the store's locks. It is not done on Windows.

## Serial transactions

Interactive transactions used to run on a snapshot and merge, so two clients of one replica could both read 5 and write 6. Running the statements again at commit
would block nobody, but ORMs do not retry, and random keys and clocks differ the second time. So there is a write lock, as in SQLite. A transaction that has read before it
writes repeats just its reads on the newer snapshot, and fails only if they differ.

## Counters

The old rule was that a `SET` which reads the counter adds. `coalesce(40, n)` on two devices then took 10 to 70. No rule gives every expression the meaning that its author
intends, so only sums add, only expressions that do not read the column recount, and the rest are refused.

## Wrong guesses

- That SQLite's own check of foreign keys is enough. Under `REPLACE` or an upsert, in a table that points at itself with `SET NULL`, it commits a dangling key. Checking only after a delete (644a7d4) missed the
  case with no old row, and checking only such tables missed cycles of two. Every written reference is now looked up.
- That a statement which fails on a foreign key has changed nothing. If `RAISE(FAIL)` stops a cascade, SQLite may have kept no journal, and commits the orphans. Such a transaction is now aborted.
- That the order of constraints in `CREATE TABLE` does not matter. An upsert with no target takes the first that fails, and the fuzzer found it in its first thousand transactions.
- That a full-text index could read its text from the table, fed by the usual three triggers. `OR REPLACE` reaches into those, and an app's own trigger can change a row before they have run. The fuzzer got
  "database disk image is malformed" in 2 schemas of 100. The index now has its own copy, and a trigger copies the row as it is at that moment, which is right in any order.

## 100,000 transactions

The fuzzer's short run had been clean for a long time. The first long one failed on 4 schemas of 1,000.

- **A row was lost silently.** SQLite only counts broken keys, and miscounts when `UPDATE OR REPLACE` moves rows that point at each other. It committed an orphan, which the fold then hid. Every row that a transaction removes is now checked for children (ec495d8).
- `DROP TABLE` went ahead where `ON DELETE RESTRICT` stops SQLite. It is refused.
- One was the oracle's fault: laying a table out by its key changed what a pragma says.
- `OR IGNORE` skips a row for a NULL where SQLite first fails on its generated column. A trigger on every such table could raise that error, but it concerns a row that is thrown away. It is documented and counted instead.

At ab2f3ca, 129,099 transactions gave that last case once and no other difference. Of the 92,341 that SQLite accepts, 1,032 were refused with a reason.

## One difference that is left

This section was written afterwards, from the run's log. At 7e4cbaa the fuzzer ran 142,005 transactions on 1,100 schemas. Of the 101,670 that SQLite accepts, 1,136 were refused with a reason. Seed 294 met the documented case of `OR IGNORE`.

**Seed 1018 still fails:** `go test ./internal/testing/differential -seed 1018 -transactions 100`. A table has a deferred foreign key to itself. `INSERT OR REPLACE` points a row at a parent that a later statement inserts.
Our `COMMIT` succeeds, and no key is broken. SQLite refuses it, though its own `foreign_key_check` finds nothing. SQLite 3.40.1 accepts a reduced form of the transaction, so this is probably another miscount of SQLite's, but that is not proven.
The fuzzer was left as it is, and [the difference is documented](../docs/schema.md#where-one-device-differs-from-sqlite).
