# merged-schema-cannot-be-given-back: after some concurrent changes, migrate refused the schema that the database printed

**Status:** fixed.

**How it showed.** It did after two founders each added 130 columns, after a `UNIQUE` met a concurrent policy for part of its cell or with another scope, and
while a foreign key was pending.

**Cause.** `Diff` compiled the whole text as if it founded a database, and a merge can give what no one text may say.

**Fix.** If the present schema is such a one, the wanted text is compiled without the rules that concurrent versions can break together. The difference is
compiled against the real catalog, and held to them all, as before.

**Test.** `TestAMergedSchemaCanBeGivenBackThoughNoOneTextCouldSayIt` in migration_test.go, and the outside check's story. Without the fix the printed schema is
refused. A search of 337 random merged schemas then found no refusal. In 9 of them the difference drops a policy that is not printed since it allows nothing.

**Cost.** `Diff` compiles the present schema once more.

**Attempts to break it.** An independent check gave back, with one more table, six merged schemas: five in which a pending key had met a
concurrent change, and one whose view and trigger had been respelt into bad SQL. Each was accepted. By reading, only `Diff` makes a lenient catalog, so validity
does not depend on one.
