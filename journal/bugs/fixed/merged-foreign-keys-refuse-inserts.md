# merged-foreign-keys-refuse-inserts: after two founders each add a table's 64th foreign key, no device can give the 65th a value

**Status:** fixed.

**Found by.** An independent check of the stated limits, on real processes.

**How it showed.** Each such insert or update fails with "the number of references is 65, above the limit of 64" (P77).

**Cause.** A merge may exceed `limit.TableParts`, but a change lists its references by position, and their number has that limit.

**Fix.** Under rules 3 a change may have 1,024 references, which is 64 for each of 16 founders. Under earlier rules the refusal says to raise them.

**Cost.** None.

**Test.** `TestForeignKeysBeyondTheLimitOfOneFounderWork` in acceptance/schemas.

**An independent try at breaking it.** Three founders gave a table 180 foreign keys; an insert set them all, a cascade through the last one worked, and a peer verified.
