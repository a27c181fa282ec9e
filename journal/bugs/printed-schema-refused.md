# printed-schema-refused: after some concurrent schema changes, migrate refuses the schema that the database prints

**Status:** open.

**How it showed.** One founder adds `UNIQUE (x, y)` while another adds a policy `FOR UPDATE OF x`. `migrate` then refuses the printed schema with "x shares a
constraint with y". The same goes for a `UNIQUE` that lacks a concurrent policy's scope, a pending foreign key, and a table past a limit. Nothing is lost, and a
file that begins with `ALTER` or `DROP` still works.

**Cause.** `Diff` compiles the whole text as if it founded a database, and a merge can give what no one text may say.

**What was tried.** Only reasoned about. `Diff` would have to compile the text without the rules that relate two declarations, and leave those to the compiling
of the difference. The one case in which no change at all was accepted is fixed: [misfit-parent-freezes-schema](misfit-parent-freezes-schema.md).

**Test.** `TestBugPrintedSchemaRefused` in bug_printed_schema_refused_test.go is expected to fail.
