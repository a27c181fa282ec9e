# old-revocation-taken-for-damage: a folder of a build in between was cut at its first revocation, where it should have been refused

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [notice-lapses-with-issuer](notice-lapses-with-issuer.md), on real processes. That fix had caused it.

**How it showed.** The new build opened a folder of e51d6b9c, could not decode a revocation, and took that for damage. The thief's rows came back, and later work went to `salvage`.

**Cause.** A revocation had gained a field, and no version had been raised.

**Fix.** The log, the export file, the wire and the tables each have a new version, which covers every change of format since that build.

**Test.** `TestAFolderOfAnEarlierFormatIsRefusedUntouched` and `TestAnExportOfAnEarlierFormatIsRefusedAsSuch` in formats_test.go each have a new case, which fails without the fix.

**Cost.** Such a folder is refused, and its rows must be [carried over](../../../docs/upgrading.md).

**Attempts to break it.** An independent check gave this build a folder, an export and a peer of e51d6b9c, and the reverse, on real processes. Each was refused, and the log and tables were untouched, here also with a bit of the log's header flipped. An old log whose whole header is zeroed is still taken for a damaged one of this version.
