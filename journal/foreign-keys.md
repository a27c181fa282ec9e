# Foreign keys: generations and causes

## The problem

A row used to show whenever it existed and its parent showed. That does not depend on order, but it is not what SQLite does. A new
shelter with an old one's key inherited its water, even after `DELETE FROM supplies`, since a cascade only hid rows and a later delete could not see them.

## Options

1. **Record each cascade as deletes.** Only reasoned about. A delete of one shelter could exceed an operation's 10,000 changes, its
   author may have no right to delete the other groups' children, and a child that was inserted concurrently would still need a rule.
2. **Record in each reference the time of its parent's insert.** Tried in a randomized model against real SQLite. It went wrong in 30% of the
   histories that had no concurrency at all: times tie, and a liar can name one that no delete exceeds.
3. **Generations.** A delete, or an insert of a key that was used before, carries a number, and a reference names its parent's. The number is bounded by
   the operation's depth, so a later delete can always exceed it. The same model passed 20,000 histories with lies and revocations. Chosen.

Generations alone let a thief do lasting harm: once someone has typed the deleted parent in again, revoking the thief leaves the children hidden. So
such an insert names a *cause*, and its generation counts only while that is in force. docs/protocol.md has the rules.

## How it is stored

- **A generation is a max register** among a row's other slots. A write with generation 0 records nothing, so most rows pay two bytes.
- **No index of all references.** It would cost every insert one more random page. References that hold are found through the app's own index, and only
  those that do not are listed, by parent and by the generation named. So deleting and reusing a key again and again never looks at the children that the first delete ended.
- **The blame for a cancelled row is the cancelled write,** and not the revocation. Our first thought was to note the barrier that arrived, but a step may take in several,
  and a flip is rehearsed before its barrier has a place in the log. The writer asks the ledger which barrier cancels that write now.
- **A slow transaction** descends from what arrived while it ran. Its inserts used to read each row's history to tell whether to add or recount, which made 10,000
  rows take 4 s in place of 0.18. A row now keeps the position of its first write.

## Cycles

The rows that show are a greatest fixed point, since rows that point at each other hold each other up. Tables are settled in strongly connected components, parents
first. In one that has a cycle, a first pass shows every row whose parents there merely exist, and a second takes away those whose references do not hold. One write
can so walk a whole hidden chain and show nothing. Tables without cycles, which is nearly all, take one pass.

## Checks

The random test of the tables has every action, a self-reference and a cycle of two tables, with arbitrary generations, causes and verdicts. It was seen to fail
without either pass, without either kind of lookup by cause, and with an off-by-one in waking children.

## UNIQUE, and dropping things

Each `UNIQUE` value is a merge state of its own, whose one register is the key of its row, so it is cancelled and revived by the code that rows use. SQLite's own unique index stays, for the writer's sake. A step
may write the new owner before it comes to the old one, so it writes with `OR REPLACE`, and a row that was deleted ahead of its turn is put back when that comes. Ordering the rows would not do, as two can swap values.

Writes to a dropped table or column are still merged, because a past view may show them. A change of catalog that removes a column hashes every table again, and one that adds or removes a constraint judges the table and its descendants again
from the merge state. Both read everything, and only founders can ask for them.
