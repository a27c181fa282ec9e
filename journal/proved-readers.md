# Who a reader is

## The problem

In several places a reader said for itself what it might read. Holdings named the device that an export was for. The read-only token was taken for the device's owner. A peer's list named the groups in which its entries were looked up.

## The rule

What leaves goes to a reader whom something else has named, and by default nothing does. The owner names a partial export's device. The API marks each call of the read-only token as a guest's, in the one function that checks tokens, and a guest has no role. An entry that its sender may not read counts as lacking until its signature has come.

## What was weighed

These were reasoned, and not measured.

| question | chosen | not chosen |
| --- | --- | --- |
| Whose holdings they are | The owner says | A signature: a thief can hand over another's true file. Encrypting the export to the key would do, but is a new format |
| How a Go program says so | `Holdings.Key`, which JSON never sets. `DB.Holdings` sets it, since a replica in the same process cannot lie to its owner | One more parameter of `Export` would break every backup too |
| A file that adds to a backup | `--for anyone` | The device's own key would leave out the groups that it holds and no longer follows |
| A role that only the reader's credentials show | Withhold, and say how many values | The reader chooses its credentials, and leaves out the revocation |
| A read-only export of a group that the device does not show | Refuse | A backup that silently lacks a group |
| An entry that its sender may not read | Keep it out of the table that the links share | In that table, an honest link would fetch again whatever a stranger had named, and the stranger would see each arrival |
