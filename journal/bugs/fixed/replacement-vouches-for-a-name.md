# replacement-vouches-for-a-name: a replacement made a name that a thief wrote count as the replacer's own choice

**Status:** fixed.

**How it showed.** While [asked-name-forgotten](asked-name-forgotten.md) was attacked. A stolen coordinator wrote a device's chosen name again without the mark. The inviter replaced the device, and the successor's name was then the inviter's and unmarked, which is what commands act on without a question.

**Cause.** A replacement handed on the mark, but not the doubt about a name that another device wrote.

**Fix.** It sets the mark unless the replacer itself chose the name.

**Test.** `TestAReplacementDoesNotVouchForAnothersNaming` in invite_test.go. It fails without the fix with "the name now counts as the inviter's choice".

**Cost.** After a lead has replaced a device that a coordinator named, the lead's commands go on asking about that name until it runs `rename`.

**Attempts to break it.** An independent check had a stolen coordinator rename a volunteer, replaced the volunteer, and then revoked the thief. The successor keeps the thief's name, since the replacer wrote it again,
but it is marked, so commands ask, and `rename` corrects it. The lost device cannot rename itself.
Another read it, and tried on paper a naming under a planted grant, and crowding the thief's row out of the 50 namesakes. The first sets the mark. The second sets it too, unless the replacer's own naming of that device already answers to the same name.
