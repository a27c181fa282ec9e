# revoked-writer-told-of-split: a writer with no rights was told that its delete would split rows

**Status:** fixed.

**Found by.** Three independent checks under load, at 98dc864c.

**How it showed.** A revoked device that deleted a parent got 409 with "would split rows", and not 403.

**Cause.** The writer reported the ties that it could not make before it asked whether it could make the request itself.

**Fix.** Since 4b7bba61 it asks about the request first. A revoked member then got `forbidden` under rules 2 and 3, and two recorded loads with revocations had no such 409.

**Test.** `TestUnderRulesTwoAWriterWhoMayNotDeleteAParentIsNotToldOfTies`.

**Cost.** None.
