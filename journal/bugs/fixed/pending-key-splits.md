# pending-key-splits: a foreign key whose parent came concurrently escaped the rules of SET NULL, and split replicas

**Status:** fixed.

**How it showed.** A table had a `SET NULL` key whose parent did not exist yet. One founder created the parent while another added `UNIQUE (coalesce(p, 0))`.
After two inserts, one replica showed two rows and the other one, under one hash. With two pending keys on one column, and their parents created concurrently,
the replicas differed too.

**Cause.** The fold relies on a `SET NULL` column being in no other key, and in no expression of a `UNIQUE`. That was checked when the key was bound, and only
against bound keys, so neither version saw the clash. `evict` then took out a row that the fold believed unchanged, and did not put it back.

**Fix.** The rules are checked when a key is declared, and pending keys count. Every version that could add to the clash has the declaration in its past.

**Test.** `TestAPendingForeignKeyIsHeldToTheRulesOfSetNull` in fold_test.go. Without the fix, the texts are accepted.

**Cost.** Validity has changed: a text is refused at once that would have been refused when the parent came.

**Attempts to break it.** An independent check gave a pending `SET NULL` key of two columns its parent while another founder dropped a column,
renamed one, added a `UNIQUE`, dropped the table, or made the parent too. A later `CHECK` and a generated `NOT NULL` on the column were refused. All but the
second parent held. That split the replicas for another reason: [two-parents-split](two-parents-split.md).
