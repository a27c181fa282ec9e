# proposal-heads: with many heads, a proposed policy cancelled old writes that its dry run had spared

**Status:** fixed.

**How it showed.** A coordinator's 1,100 puppets each wrote an empty operation with an old past. The founders then proposed a stricter policy, and it cancelled reports that their replica had long shown.

**Cause.** A proposal's one-time key cannot write merges, so `Propose` kept the latest heads that fitted. The change was then concurrent with the honest history.

**Fix.** A schema change never leaves out a head. The drafter writes merges first, and if it holds no grant, the proposal is refused with a message that says how to get them written. A device that does not follow every group could mark nothing in the others, and is refused too. Other proposals still leave heads out, but always name the schema's versions.

**Test.** `TestAProposedPolicyDescendsFromEveryHead` and `TestAPolicyIsNotDraftedWithoutEveryGroup` in proposal_test.go. The first fails without the fix with "a founder who cannot write merges drafts the change". The first reproduction passes once it signs with `DB.Cosign`, since a key alone no longer signs a schema change.

**Cost.** While there are over a thousand heads, a founder with no grant of its own must wait for any member's write, or let a member draft the change. Drafting may save merges.

**Attempts to break it.** An independent check only read it, with the ways in which a draft could leave out a head or a group, and found no fault. Another ran it with 1,019, 1,021, 1,023 and 2,100 puppets' heads, on both sides of what a proposal can name. The founder drafted the first two and was refused the others, which a member then drafted. The old report survived each time. Groups were not tried.
