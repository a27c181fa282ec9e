# planted-right: one grant from another group blocked a top-up or a replacement

**Status:** fixed.

**How it showed.** A coordinator of the south gave a volunteer of the north a role. Her own coordinator could then neither top her up nor replace her phone.

**Cause.** A renewal granted all of a key's roles, or failed.

**Fix.** It leaves out what this device could not grant, and says so. See [top-up-launders-grant](top-up-launders-grant.md).

**Test.** `TestARenewalMakesNoThiefsGrantLast/coordinator` in renew_test.go. It fails without the fix with "this device holds no role above observer in scope "south"". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check topped up volunteers to whom a coordinator of another group had given one role, or two. Each top-up worked, with a warning.
