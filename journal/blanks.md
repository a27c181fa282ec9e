# What an insert says of a column that it leaves empty

## The problem

Apps make a row when they first need it: `INSERT … ON CONFLICT DO UPDATE SET n = n + 1`. An insert gives every column a value, and the later of two inserts won.
So a first count [cleared a note](bugs/fixed/first-count-still-wipes-note.md) that its device had not seen. Three fixes in the app each caused another bug.

## The options

| option | result |
| --- | --- |
| notes in a table of their own | mends one schema, after a migration. Every other app keeps the flaw. Not built |
| the writer signs such an insert with the time 0 | needs no rules number, but the insert then loses to an older delete, against P68. Not built |
| an insert lists the columns that its statement named | a new field, and no help to a library that names every column. Not built |
| every default yields | `'open'` or a priority of 3 may well be meant. Not built |
| an empty default yields (chosen) | an insert cannot clear a value that it has not seen. An update or a `REPLACE` can |

A constrained cell is never blank, since its NULL decides whether its life shows. A cell that is constrained later keeps its blanks, and a tie gives a blank the earliest place.

## How the fold does it

The history has no item for a blank, so a row of one life costs no more than before. A row of several lives takes a census for a column that nothing has set since the last insert, and only if the column has been written at all.

The first design took no census. It kept one stamp for the row, before which no write counted. But a liar can date an update before the insert of its life.
The row would then have shown a value that none of its lives had, and that no constraint had judged.

`TestCrowdedHistoriesWithBlanks` compares the fold with the model. It passed 2,000 histories, and fails at its first seed if no census is taken.
