# Saving a row never changes a count

*A recount has since been given [words of its own](recounts-say-so.md).*

## The problem

A whole row was a recount if its counter differed from the device's. So a row that had been read before an addition arrived erased that addition, and nothing was listed.
On real processes of caf34bae, with a count of 40 to which another device adds 4:

| what is done | result | listed |
| --- | --- | --- |
| The table is printed as CSV, the 4 arrive, and the file is imported with a corrected note | 40 | no |
| The 4 arrive, and then an ORM sends `UPDATE SET note = 'new', n = 40` | 40 | no |
| A file of counts says 40, and the earlier 4 arrive afterwards | 44 | no |
| Two devices import one new line of 7 with `--update` | 14 | yes |

One statement had two meanings, and a comparison with the device's own count chose between them. That comparison says only whether an addition has arrived, and nothing of what the writer meant.

## The rule

A statement that gives a counter a value along with any other column, or replaces the row, saves the row. It leaves the counter alone if the table has that value, and is refused otherwise.
A recount sets only counters. A CSV update refuses a line whose counter differs, and with `--recount` it recounts every counter of the file. The first two cases are now refused, and with `--recount` the others give 40 and 7.
Only the writer changes, so the rule needs no rules number.

## The options

| option | why it lost |
| --- | --- |
| Ignore the counter of a saved row | An app that means to change the count by a save would lose its write in silence |
| Take the difference for an addition | A stale 40 against 44 would subtract the 4 |
| Refuse only a statement that sets half of the other columns, which was the old mark of a saved row | This was built first. GORM's `Updates` leaves out a struct's empty fields, so a row with one note and three empty columns still erased the 4. And adding a column changed what a statement meant |
| Exempt a row that the same transaction made | Also built first. The save was then a recount, which erased the count of a concurrent insert of that key. And one transaction no longer meant what several would |
| Exempt a table's triggers | A trigger can pass a client's whole row on to another table |

The first trial also missed an ORM that saves a parent by `REPLACE` and then inserts its children. A child with a stale count became a new row.
An independent check then saved a stale row through a view whose trigger added `new.n - old.n`, or set the counter in a second statement. So it is the client's statement that is judged.

## The cost

An ORM can still save a row whose counter it has not changed, but must read the row again after an addition has arrived. A program or a trigger that recounted beside other columns needs two statements.
A row with nothing but a key and counters is saved by the very statement that recounts, so no rule can guard it.
