# cookie-says-revoked: a forged cookie made the volunteers' app say that a live phone was revoked

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** Another server on the host set the cookie of the chosen group to `elsewhere`. The app showed that text, and said "Shut out".

**Cause.** The fix of [field-app-forgets-notices](field-app-forgets-notices.md) moved the choice to a cookie, and took it unchecked.

**Fix.** The kept group counts only while one of the device's grants reaches it.

**Test.** `TestTheAppIgnoresAKeptGroupThatIsNotTheDevices`, in e2e/field.

**Cost.** Such a server can still choose among the groups for which the device has or had a grant. The header shows which is chosen.

**Attempts to break it.** An independent check forged an empty, a garbled and a `*` cookie, which were ignored. One that names a group whose grant has ended still makes the app say that the phone was revoked, until another group is chosen, as the cost above allows.
