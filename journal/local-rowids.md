# Local rowids: number each row once

**The problem.** A table with a full-text index needs a rowid even if its key is a text. No operation carries that number. The writer's SQLite gave one
in the transaction, and the fold gave another when it applied the operation, in the order of the keys. So a number that a client had seen could name another row after the commit.
Four bugs came of that: [returned](bugs/fixed/returned-rowid-names-other-row.md), [stored](bugs/fixed/stored-rowid-names-other-row.md), [unsaved](bugs/fixed/unsaved-rowid-gets-out.md) and [rowid-join-refused](bugs/fixed/rowid-join-refused.md).

| option | outcome |
| --- | --- |
| Refuse statements that give out an unsaved rowid, by reading their words | It was 228 lines. It missed `search_content` and some stars, and refused sound joins. Each mend of one kind widened the other |
| Derive the rowid from the key, alike on every device | Not built. SQLite cannot be told how to number an insert, so every insert and change of key would be rewritten, with keys that come from defaults. A liar could make numbers collide |
| Give the writer's rows random numbers, as generated keys have | Not built. `ORDER BY rowid` on one device would no longer be as in SQLite |
| **Hand the writer's numbers to the fold, and number all other rows downwards** | Chosen |

**How it works.** Before a transaction is staged, the writer looks up the rowid of each row that it inserts. The fold inserts the row under that number if the number is free, and
afterwards renumbers the rows that still differ: one that was replaced, or whose number another row had not yet given up. SQLite counts upwards from the greatest rowid, so
rows that arrive meanwhile take negative numbers. If all rows are negative the two can still meet, and then the row that arrived is moved. A speculation is given the numbers that it has missed when it is adopted.

**What it costs.** Ten transactions wrote 30,000 indexed rows, and another device imported them. These are three runs each, on a machine that was busy with other tests.

| | writing | importing |
| --- | --- | --- |
| before | 3.8 to 4.3 s | 2.2 to 2.3 s |
| after | 4.3 to 4.5 s | 2.5 to 2.7 s |

A wrong guess was that descending rowids would make the import many times slower, since FTS5 flushes its buffer whenever a rowid falls. Tables without such an index do no new work.

**What stays.** The number is still local. It means nothing on another device. An app that stores it in a row was refused
within the inserting transaction, and allowed in any later one. It is now allowed in both.
