# field-app-dead-query: the volunteers' app said that there were no shelters once a live query had failed

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** After a suspension, or after a thief had entered 72 MB of shelters, the app said "No shelters have been entered yet" under "Up to date". It went on saying so after the thief was revoked, until the page was reloaded.

**Cause.** `useQuery` gave no rows after an error, and never subscribed again. The app dropped the error. The suspension is [live-query-dies-on-pause](live-query-dies-on-pause.md).

**Fix.** `useQuery` keeps the last rows beside the error, and subscribes again, after at most 10 s each time. While any query fails, the app says so in a banner and in place of "Up to date". It calls no list empty while a query is failing or loading.

**Test.** `TestTheAppSaysThatItCannotReadAListAndRecovers`, in e2e/field.

**Cost.** A query that keeps failing runs every 5 to 10 s. A list that is too large is still not current until the thief is revoked.

**Attempts to break it.** An independent check stopped the replica seven times under the open app, and its list never went blank. A list that is too large was not tried again.
