# field-app-forgets-notices: the volunteers' app never told of an overwrite that came while it was closed

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** A volunteer saved a note offline and closed the app. Her replica started again, on another port, and received a write that beat the note. The app said nothing. It also forgot her choice of group.

**Cause.** The app kept its position and its unread notices in localStorage, which belongs to one port. With no position it followed the fates from now.

**Fix.** It keeps a bookmark from before the first unread notice, the last dismissals and the group in cookies, which belong to the host. The replica tells the unread notices again. With no bookmark it follows the fates from the start.

**Test.** `TestTheAppRemembersAcrossARestartOnAnotherPort`, in e2e/field.

**Cost.** The first run in a browser replays the log. If the cookies are lost, old notices come again. Other servers on the same host that the browser visits can read and change them; they hold nothing secret.

**Attempts to break it.** An independent check used two databases in one browser, and forged and garbled the cookie of notices, which held; but another server on the host could set the group's cookie, and the app then said that the phone was revoked, which the fix caused. An unread notice of a revived write was also lost on a reload after 1,100 later operations, and one of a dropped group hid all later ones until a reload.
