# repeated-call-denied-after-migration: a confirmed call that was repeated after a migration got `not_found` or `bad_request`

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** An app would then call again under a new id.

**Cause.** The request was checked against the present schema first.

**Fix.** A request with an id first looks for its call, and compares the decoded arguments. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestARepeatFindsItsCallAfterAMigration`.

**Cost.** One query for each request that has an id.
