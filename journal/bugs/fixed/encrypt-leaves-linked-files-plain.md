# encrypt-leaves-linked-files-plain: `encrypt` leaves a linked key or log readable

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [encrypt-passes-over-subfolders](encrypt-passes-over-subfolders.md).

**How it showed.** It replaced the links, and reported success (P181).

**Cause.** It read through a link, and renamed over it.

**Fix.** A folder with a link to a file is refused.

**Cost.** None.

**Test.** `TestEncryptRefusesAKeyThatIsALink`.

**An independent try at breaking it.** A linked value, a linked `values` and a dangling link were refused, and a linked folder was encrypted whole. A hard link from outside kept the plain log, as a copy would.
