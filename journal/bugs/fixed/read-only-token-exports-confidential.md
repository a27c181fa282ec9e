# read-only-token-exports-confidential: the read-only token exported confidential values

**Status:** fixed.

**Found by.** An independent check of confidential values.

**How it showed.** A desk that had lost the role gave every note to `POST /v1/export?confidential=true`, with the read-only token.

**Cause.** The parameter passed for the owner's word, whichever token came with it.

**Fix.** A guest is refused that parameter, and any file that would have a group which the device holds and does not show.

**Test.** `TestTheReadOnlyTokenGetsNoConfidentialValue` and `TestTheReadOnlyTokenExportsNoGroupThatTheDeviceDoesNotShow` in internal/api.

**Cost.** A backup of such a device needs the full token.
