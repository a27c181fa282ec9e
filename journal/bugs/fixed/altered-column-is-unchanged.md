# altered-column-is-unchanged: ALTER COLUMN with a whole definition was saved, and did nothing

**Status:** fixed.

**How it showed.** A definition that added `ON CONFLICT`, or left out the column's `CHECK`, `REFERENCES` or `UNIQUE`, was accepted, and the old one still held.

**Cause.** Only the type's name, the default and `NOT NULL` were compared.

**Fix.** A change of `ON CONFLICT` is carried out. The catalog remembers which constraints were declared in a column's own definition. A new definition must
repeat those, and is otherwise refused with the statement that drops one. `migrate` repeats them by itself.

**Test.** `TestAColumnsNewDefinitionHoldsOrIsRefused` in migration_test.go. It fails without the fix with "NOT NULL constraint failed". The first reproduction
now passes.

**Cost.** Validity has changed: a definition that leaves one out is invalid, and one that repeats it is valid.

**Attempts to break it.** An independent check found three more definitions that were saved and did nothing: one that adds `AUTOINCREMENT`, one
that gives a constraint another name, and `REFERENCES` with a column that the parent lacks. That check made them invalid, which nobody has attacked since,
and added them to the test, which fails without that. Another action or collation was refused. By reading, a definition may still leave out a `REFERENCES` that
is pending, which then stays.
