# chmod-stops-intact-folder: after `chmod -R` or a backup by hard links, an intact folder refused everything

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** Even a database of one device waited for peers.

**Cause.** Both change the stamp's time of last change, as a restore does. That had cost only a warning until commands got the gate.

**Fix.** A clean stop leaves `origin-closed`, which sums up its own birth and the sizes and times of the log and the journal. Each start empties and removes it, so no backup has one that fits after a later run.

**Test.** `TestAnIntactFolderAnswersAfterItsFilesGetOtherModesOrLinks` in internal/cli.

**Cost.** It needs Linux, a file system with times of birth, and a clean stop. Elsewhere such a folder still passes for a copy, and needs its peers or its owner.

**An independent try at breaking it.** Five restores over a closed folder, three under a running one, and a chown; every restore was noticed, and the intact folder answered.
