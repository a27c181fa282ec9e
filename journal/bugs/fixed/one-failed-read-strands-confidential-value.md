# one-failed-read-strands-confidential-value: after one failed read, a confidential value never reached a reader

**Status:** fixed.

**Found by** an independent check of erasable values.

**How it showed.** The author lacked the role. The file became a part, the status counted nothing as unshared, and `sync` ended well.

**Cause.** A part was read again only when a peer was asked for the value, and a device without the role asks nobody.

**Fix.** Each sweep reads the damaged copies again, and so do `value get`, `export` and `verify`. An own value stays unshared while it is damaged.

**Test.** `TestAMisreadValueReachesAReaderThoughItsAuthorIsNone` in internal/values.

**Cost.** A copy that stays damaged is read up to its bad chunk at each sweep.
