# Records whose parent's id is lost

**Problem.** Others' records name their parents by position. If no index has the id of a damaged operation, none of its descendants can be
rebuilt at the cut. They were [deleted](bugs/fixed/salvage-discards-what-index-lacks.md), though their bytes were sound.

**Rule.** A repair deletes no sound record until its operation is back in the log. A record that cannot be rebuilt goes to
`salvage.loose.*`, with the ids that are known, and the journal's stamp (4 bytes of key, 8 of id) for itself and for each unknown parent.
Each round of the repair looks those prefixes up in the log, assembles what it can, and imports that with its signature checked.
The file is removed only when the log holds every operation in it.

The other options were reasoned about, and not built.

| option | why not |
| --- | --- |
| Sync the index with each save | A second fsync for every write, and a deleted index would still lose data |
| Store parents' ids in every record | About 3 KB a record at the peak |
| Try each operation that comes back as the lost parent, and let the signature decide | One frame can hold ten concurrent operations that the next record all names, so the search is over subsets |
| Keep the cut tail by renaming the file | The good beginning must then be copied, and the positions still need their stamps |

**Matching stamps to positions.** The list begins after the last stamp of the last operation that is kept. At first `journal.times` had no positions, so a list that an earlier cut had made too long
was counted from the end, which [misnamed older records](bugs/fixed/second-cut-misnames-loose-records.md). Each cut now records its lengths there. The entry takes effect only with the next stamp, since a crash
can have the same cut made again. A position in every entry would do as well, but would cost each save, and need a new version of the log. The count from the end remains for cuts by earlier builds.

**What is left.** The file is kept, and cannot be used, if both copies of `journal.times` are lost too. A peer cannot be asked for a prefix, so a lost parent that
is cancelled, and that no peer's live work needs, comes back only by an import.
