# grant-by-name-readmits-thief: a grant by name went to the revoked, stolen key without a question

**Status:** fixed.

**How it showed.** Between `replace Vera` and the new phone's join, `grant Vera lead south` made the stolen key a lead.

**Cause.** A name fell back on revoked devices, and the command looked only at who had written the name.

**Fix.** A command that acts on such a name asks first, or wants the key.

**Test.** The last part of internal/cli/testdata/lookalikes.txtar. It fails without the fix with "unexpected command success". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check broke it with an accomplice who granted the stolen key its old role again. The old name then counted as live and as this device's own, and the grant went through unasked. A command now also asks about a key that has been revoked and has no live grant from this device. The end of lookalikes.txtar fails without that; nobody else has attacked it yet.
