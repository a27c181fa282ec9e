# second-rename-fails-trigger: an older trigger fails if one founder makes two renames in it while another makes its table anew

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [undone-rename-fails-trigger](undone-rename-fails-trigger.md), on real processes. That fix records it as a cost, and did not cause it.

**How it showed.** A trigger on `t` writes to `log`. One founder renames `log`, and then a column of `t` that the trigger reads. Another drops `log` and creates it again. If the renames sort later, the trigger refuses every write with "could not be respelt" until it is created again. docs/schema.md says that it uses the new `log`. Nothing is lost.

**Cause.** From reading `keepOriginals` in internal/core/schema/original.go: the first rename leaves the original alone, but the second replaces it with the renamer's text, which has the name that the drop has undone.

**Fix.** A version leaves the original alone if any rename in its text, its own or an earlier one, is of something that was dropped concurrently (`keepOriginals`).

**Test.** `TestAnOlderTriggerFollowsATableThatIsMadeAnewDuringTwoRenames` in renames_test.go.

**Cost.** None known.

**Attempts to break it.** An independent check tried up to four renames, in chains and there and back, against a table that was made anew, in both orders. The trigger worked on both replicas each time, also after a kill.
