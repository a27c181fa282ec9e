# costly-proof-skips-parent-rule: a replica took an invalid operation whose parent was a costly proof

**Status:** fixed.

**Found by.** An independent check of admission, with a lying peer against real processes.

**How it showed.** A proof that cancelled 10,000 rows was followed by an operation which named it, and which broke the parent rule by the proof's lineage. The replica showed that operation and failed its own `verify`. A peer that judged it rightly refused all the replica's later writes.

**Cause.** `History` asked `Ledger.IsOrdinary` about every operation that was not in the log yet. That was meant only for what had passed `CheckAhead`, as a comment said. A costly proof also waits outside the log, so it passed for ordinary, and was left out of its children's parents.

**Fix.** Being ordinary is now a part of the verdict, and only `CheckAhead` sets it.

**Test.** `TestAdmissionGivesTheModelsVerdictWhateverShortcutItTakes`, in internal/core/ledger, gives random histories to `History.Admit`, with random costly operations, saves and failed saves, and compares each verdict with the model's. Without the fix 9 of its 24 seeds fail, within a second. `TestAFolderThatSavedAnInvalidOperationOpensAndKeepsItsHonestWork` covers a folder that took such an operation, and such a folder is mended as in [invalid-ancestor-strands-work](invalid-ancestor-strands-work.md).

**Cost.** One field in a verdict.

**The other shortcuts.** Each was read against the rules, and none was found to change a verdict.

| shortcut | why the verdict is the same | in the search |
| --- | --- | --- |
| parents ahead of the log | they are row changes and merges on unforked chains, and any branch that is opened since sends the child to the log | yes |
| ordinary parents left out | within an era they differ only in depth, and any doubt asks for all parents | yes |
| spending carried from prev, or summed over branches | an upper bound, which only accepts; a refusal comes from the exact sum | yes |
| a standing keeper in place of a search | it only accepts, and a keeper counts whether or not it stands | yes |
| a verdict kept across a failed save | all that was staged is checked again | yes |
| a search that is resumed, or begins at a recent base | an operation's past is fixed, and a doubt widens the search | no: its histories are too short |
| an operation that is paged out | its stub covers every byte, and its verdict stays in memory | no |
| a batch of signatures | only the check of a single one ever refuses | no |

**An independent try at breaking it.** The proof, an invalid merge and that merge's child were sent in one burst; the child never showed, and the replicas agreed, verified and restored.
