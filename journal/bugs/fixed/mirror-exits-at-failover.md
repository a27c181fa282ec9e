# mirror-exits-at-failover: the mirror ended if PostgreSQL was read-only for a moment

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** It ended four seconds before the standby was promoted.

**Cause.** A list of error classes decided what could pass, and lacked that one.

**Fix.** The list is deleted, and every refusal is tried again. The session also lifts `statement_timeout`, under which a large copy was begun again for ever. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestTheMirrorOutlastsAServerThatIsReadOnlyOrImpatient` in examples/mirror.

**Cost.** A wrong password is now logged again and again, and no longer ends the mirror.
