# other-group-renames: a thief in the south renamed a volunteer of the north

**Status:** fixed.

**How it showed.** A coordinator of the south gave her a back-dated grant with another person's name. Her own coordinator's device then called her that. A lead needed no lie.

**Cause.** A key's name was that of its highest grant in any scope, and among equals the earliest by its author's clock.

**Fix.** The name comes from the scope of the key's first live grant to have arrived, or `*`, then from the highest role, then by arrival. No claimed time counts.

**Test.** `TestAnotherGroupCannotRenameAVolunteer` in renew_test.go. It fails without the fix with "her own coordinator's device calls the volunteer "Carla Moreno"". The first reproduction now passes.

**Cost.** A device that has no name in its first scope has none, whatever its other grants say.

**Attempts to break it.** An independent check named a device that had no name, from another group. That worked, and by reading `replace` would have copied the name and made it last. A name now comes only from the first scope or `*`. `TestAnotherGroupCannotNameAnUnnamedDevice` fails without that; nobody else has attacked it yet.
