# container-ignores-time-zone: in the container, `revoke --since 14:00` is UTC whatever `TZ` says

**Status:** fixed.

**Found by.** An independent reading of the operator's tools.

**How it showed.** In an empty root, with `TZ` set to a zone, the program printed times as UTC. A cut would then be hours early or late.

**Cause.** The image has no files of zones.

**Fix.** The program carries them.

**Cost.** About 400 KB.

**Test.** `TestTheProgramCarriesTheTimeZones`, which checks only the import.
