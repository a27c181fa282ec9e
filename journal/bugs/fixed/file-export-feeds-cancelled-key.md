# file-export-feeds-cancelled-key: `export --except` still gave the root to keys that a link refuses

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [file-export-ignores-revocation](file-export-ignores-revocation.md), on real processes.

**How it showed.** A revoked hub's puppet, and a volunteer who had been revoked in another group, each got root rows that were written afterwards.

**Cause.** A key of which no grant was known was given the root, in case its grant lay in another group. Holdings carried no credentials that could tell.

**Fix.** Holdings carry the key's credentials, and the exporter judges them as it does on a link. In a database with groups, a key with no grant known or shown is refused. Without groups it is given everything, as a plain export would give it.

**Test.** `TestAnExportIsRefusedToAKeyWithNoGrantThatIsKnown` in groups_test.go, which fails without the fix.

**Cost.** Holdings have a new field. A device that holds nothing yet must get its first file from one that has its grant.

**Attempts to break it.** An independent check asked a founder and another group's device for files for a puppet and two revoked volunteers, with their own credentials, none, other members' and junk. None got a later row, and a live volunteer who showed its credentials got the root and no other group.
