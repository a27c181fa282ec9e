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

**Matching stamps to positions.** `journal.times` has no positions, and an earlier cut leaves stamps in it twice. The list therefore begins after the last stamp of
the last operation that is kept, and has only the last arrival of each. If that gives as many as were cut, it is exact. Otherwise it is
counted from the end, which is right for all that was saved since the last cut.

**What is left.** The file is kept, and cannot be used, if both copies of `journal.times` are lost too. A peer cannot be asked for a prefix, so a lost parent that
is cancelled, and that no peer's live work needs, comes back only by an import.
After an earlier cut, the count from the end can [misname older records](bugs/second-cut-misnames-loose-records.md).
