# Checking the engine against a second implementation

## The problem

The database is meant to be a pure function of a set of operations. The engine does not compute it that way. It keeps verdicts and
tables up to date a step at a time, in the local order of arrival, with caches, notes in the log and checkpoints. Any of those could let
the order leak into the answer, and that would split replicas for ever. The ledger and the tables each have random tests of their own, but each
was written with its code, and neither sees the other.

## Options

1. **Compare replicas with each other.** Cheap, and it finds dependence on order. It passes a rule that every replica gets wrong alike.
   It is kept as one of the checks: two state hashes must be equal exactly when the model's two views are.
2. **A second implementation, from the documents** (chosen). `internal/model` was written and committed before its author had read
   `authority`, `ledger`, `merge` or `tables`. It sorts all live writes and plays them, and judges by the recursive definition. Its
   logic has not changed since.
3. **One that also has its own codec and rule evaluator** (only reasoned about). It would be more independent, and several times the size. The codec has
   test vectors, and the evaluator is compared with SQLite. The price: **a bug in `op` or `schema` is invisible here,** and that
   includes how schemas merge and what a policy barrier permits.

The model says what operations mean, not which ones an honest device should write. So each random run ends with writes by SQL, at clock 0,
which must leave the row as any SQL database would, and with a revocation that must do what its dry run said.

The stories have a small language of their own, with each answer under its command. A library for data-driven tests was
considered and not tried: it wants a separator after every command, and most of ours answer nothing. Devices in a story are real replicas and write through
the product's own calls, since the choice of grant, time and cut is half of what the attacks test.

## Results

| run | histories | valid operations | invalid | current views compared | past views | kills and crashes | disagreements |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `-first 1000 -seeds 3000` | 3,000 | 266,793 | 120,906 | 363,576 | 91,113 | 59,279 | 0 |
| `-first 9000 -seeds 40 -size 1200` | 40 | 25,886 | 11,343 | 30,186 | 7,660 | 4,863 | 0 |

Both were at 5c3bd37, with each history in three orders. The first reached 22,288 revivals, 3,420 cancelled revocations, 1,799 cancelled withdrawals, 8,345
operations cancelled by a policy, 5,242 cuts through a fork and 705 histories with a clash of names. The test fails if any such count is zero.

I expected to find bugs in the engine, and found none. So the question became whether the tests can fail. I planted 22 bugs, one at a time, and ran the default
30 seeds and every story but the longest (at c4955dc):

| planted | seeds that fail | stories that fail |
| --- | --- | --- |
| a cut ignores forks | 8 | 1 |
| a cancelled withdrawal counts | 5 | 1 |
| a cancelled revocation stands | 12 | 5 |
| a revocation in an operation's own past is ignored | 4 | 2 |
| scope is not checked in managing a grant | 13 | 1 |
| a revival ignores policy barriers | 9 | 0 |
| a late operation is not barred | 11 | 1 |
| a restart forgets what was barred | 10 | 0 |
| an abandoned batch stays in a cache | 7 | 0 |
| a past view keeps later grants | 30 | 0 |
| ties go by position, not id | 13 | 0 |
| depth is ignored | 22 | 1 |
| places are reversed | 17 | 0 |
| lift is ignored | 28 | 2 |
| a recount counts cancelled additions | 11 | 0 |
| a changed foreign key is not rechecked | 10 | 0 |
| hidden children are not woken | 23 | 3 |
| a NULL foreign key hides | 21 | 0 |
| the hash leaves out grants | 30 | 20 |
| the hash keeps a deleted row | 27 | 8 |
| a writer does not lift | 25 | 2 |
| a second insert adds | 9 | 1 |

## Wrong guesses

- **Counting a case is not reaching it.** The first generator had hundreds of operations with tied times, and still missed "ties go by position":
  a tie matters only at the same depth, in the same cell. It now writes twins on purpose.
- **An abandoned batch has to differ from what follows it.** At first it was offered again in nearly the same order, so a stale cache was still right. That bug
  was caught by one seed, and by none after the generator changed.
- **One even mix of operations** gave 9 concurrent schema changes in 30 histories. A mix of its own for each history gave 1,625 in 300.

Most stories have few causal orders (1 to 30), because their devices are mostly online. All of those orders are run, but it is the random histories that test order.

## Where the aim promises too much

No case was found in which the definitions give two answers, or none. But "undo all that the thief did, and keep everything honest" is not quite true. Each of these
is a story, and is in docs/guarantees.md. The first two are also in [authority.md](authority.md).

- `replaced-grant`: honest work under a grant that the thief swapped in is cancelled.
- `copied-key`: the owner's chain runs through the thief's operations.
- `copied-values`: a cell is written whole, so an honest correction of `lat` signs the thief's `lon`, which then outlives the revocation.
  Sending only the columns that were set would cure it, and would let a `CHECK` fail after a merge. That is worse, so it stays. (Reasoned, not built.)
- `concurrent-writes`: `ON DELETE CASCADE` only hides, so inserting a parent again brings back its children, which no SQL database does. That is also what lets a revocation undo a
  thief's delete.
