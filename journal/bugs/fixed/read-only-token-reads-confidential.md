# read-only-token-reads-confidential: the read-only token read every confidential value

**Status:** fixed.

**Found by.** An independent check of the manual's advice to operators.

**How it showed.** The token that the manual gives to Prometheus and to displays got a hub's notes from `contents` and from a download.

**Cause.** Only the device's roles were checked.

**Fix.** The API marks each call of that token as a guest's, where it checks the token. A guest has no role: `contents` gives NULL, and a download is `forbidden`. See [who a reader is](../../proved-readers.md).

**Test.** `TestTheReadOnlyTokenGetsNoConfidentialValue` in internal/api.

**Cost.** A display that shows such values needs the full token.
