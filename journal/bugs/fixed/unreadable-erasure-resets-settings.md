# unreadable-erasure-resets-settings: one failed read of `values/erasure` reset the settings

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** `--erase-after 9000h` became 14 days, with no warning.

**Cause.** Any failure to read the file counted as a missing file.

**Fix.** A second file has the settings too. If neither can be read, the values stay closed until one can. If both are damaged, nothing is erased until a wait is given again.

**Test.** `TestDamageToTheSettingsShortensNoWait`.

**Cost.** One small file.

**An independent try at breaking it.** The file was emptied after a kill; the settings came back.
