# Taking other people's schemas

**The problem.** None of eleven real schemas loaded. They needed 367 edits, mostly for type names, foreign-key actions, `AUTOINCREMENT` and `UNIQUE`. What Django, Drizzle and
Prisma generate is now in the schema package's testdata, and loads unchanged (644a7d4). The options below were reasoned about, and only the chosen ones were built.

**Which text do we understand?** Only what decides validity or which rows show: `CHECK`s, policies and `UNIQUE`. Views, triggers and computed defaults run on the writer or the reader, so they stay as text
for SQLite. The evaluator had to learn SQLite's conversions, since a `DATETIME` holds any type. Against SQLite it differed in 54 of 187,000 random expressions, nearly all because SQLite spells a REAL with 15 or 17 digits and not
with the fewest, and then in none.

**A column of any type** may hold only what SQLite would store in it unchanged. Otherwise a liar's `'1'` and an honest `1` are two rows to the fold and one to SQLite, and the fold stops.

**Expressions that can fail.** A liar's malformed JSON must not stop the fold in an index or a generated column.

| option | why not |
| --- | --- |
| drop the index when it fails | does nothing for a generated column, and replicas then differ in what they refuse |
| replace the functions on the fold's connection | a writer could not delete the bad row, as it computes the old entry |
| **put a guard round the argument** | chosen. A query then matches the index only if a `CHECK` makes the guard needless |

**Dropping.** A dropped column could stay in the catalog as a tombstone, but every reader of the catalog would have to skip it. It is removed, and numbers shift, as they already did under concurrent changes.
The catch was in barriers: a drop could have changed whether a policy permits an old write, which the test for "may affect" does not expect. So barriers judge as if nothing had been dropped.

**A parent that does not exist yet.** Drizzle creates tables in alphabetical order, one statement at a time, so a child often comes first. Gathering a transaction's statements into one schema change would not help a tool that
uses no transaction. A foreign key is therefore pending until its parent appears, and its table takes no writes meanwhile, just as in SQLite.

**`UNIQUE` on an old table.** Tools send `CREATE TABLE` and `CREATE UNIQUE INDEX` apart, so it must be allowed. Counting older writes as claims goes wrong on one device: if B once had A's value and gave it up, A would vanish.
So only writes that knew of the constraint claim, and the founder's device refuses to add one where rows have values.

**Copying a table** is how most tools alter one. Treating the copy as a change to the original means undoing statements that have already answered, and guessing renames from a `SELECT`. A wrong guess loses data silently,
so the `DROP` is refused, with the statements to use.
