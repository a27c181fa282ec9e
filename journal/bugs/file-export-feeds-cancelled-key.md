# file-export-feeds-cancelled-key: `export --except` still gave the root to keys that a link refuses

**Status:** fixed.

**Found by.** A tester who attacked the fix of [file-export-ignores-revocation](file-export-ignores-revocation.md), on real processes.

**How it showed.** A revoked hub's puppet, and a volunteer who had been revoked in another group, each got root rows that were written afterwards.

**Cause.** A key of which no grant was known was given the root, in case its grant lay in another group. Holdings carry no credentials that could tell.

**Fix.** In a database with groups, such a key is refused. Without groups it is given everything, as a plain export would give it.

**Test.** `TestAnExportIsRefusedToAKeyWithNoGrantThatIsKnown` in groups_test.go, which fails without the fix.

**Cost.** A phone cannot make such a file for a phone of another group whose grant it does not hold. They need a link, or a hub's file.

**Attempts to break it.** None yet.
