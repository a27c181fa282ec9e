# damaged-peer-claims-drop: a damaged peer said that it had dropped a group, and so held up a restore

**Status:** fixed.

**Found by.** The stories of real nodes, once their judge was made stricter: seed 1673.

**How it showed.** Every member was up and nothing was lost, but a restored founder went on waiting.

**Cause.** A folder with no `peers.json` took each group in which it lacked something for one that it had dropped. It then had no record of the writes in that group to show.

**Fix.** Such a group counts as dropped only if the floor or the record of a drop says so.

**Cost.** None.

**Test.** `TestScriptedStories` in internal/testing/stories.
