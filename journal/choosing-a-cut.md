# A cut cancels only what the revoker chose

## The problem

Three ways to lose saved work, or to keep a thief's, showed when the volunteers' app was used as a newcomer would use it. All were under default settings.

- A coordinator who had been offline revoked a phone "from 09:39". The cut went by when she had received each change, so the owner's three changes of 09:38 went with the thief's eight.
- Someone was retired "with their work kept" while a delivery was still on his phone. It was cancelled, and his phone went on saying that it would be sent.
- `POST /v1/revocations` with only a key answered 200, and kept all that a thief had done. The command line refused the same request.

Underneath, one planner both chose a cut and signed it, and it ran twice: for the dry run, and again on confirmation. The command line had a patch for the gap between the two,
which rewrote "keep all" as a time and then ran a second dry run to see whether that had changed anything. The console and the app had none.

## The rule

A request says in exactly one way what to keep. `author/cutchoice.go` turns that into a list of tips, and `author/cut.go` signs those tips and nothing else.
A dry run returns the tips, and every interface that asks a person hands them back. A cut by time goes by receipt, and lists the changes whose own time is on the other side.
A move signs a new revocation and then withdraws the old ones, in one save.

## Options

| question | chosen | rejected, and why |
| --- | --- | --- |
| Which clock does a cut by time use? | Receipt, with the disputed changes shown | The operations' own times keep whatever a thief back-dates. The earlier of the two does the same. To refuse while any change is disputed lets a thief put off an unattended revocation by one back-dated write |
| How does a client hand a cut back? | A new field, `tips` | `keep_through` with the same list. It also keeps what traces lead to in partitions with no tip, so it can keep more than was shown. Pinning by a time was the old patch, and differs for a suspended key or a clock that has been set back |
| How is a disputed cut confirmed? | By a move to the same place | A call that only dismisses the alert. It is a second mechanism, and works only on the device that signed. A move costs a revocation and a withdrawal, and ends the alert from any device |
| Where is the alert's record? | In the folder's journal, written before the revocation's own save | In the operation, which needs a new format for a fact that no other device needs. A record whose revocation was never saved is ignored |
| What does a leaver's late write do to a confirmation? | The app and the console show the cut again | To sign the old tips cancels work that the screen had said would stay. To sign "all" keeps what nobody saw. The command line signs the old tips, as it did, since its question may be about a lost phone |
| What is "last synced"? | The lesser of the two times of the key's latest operation here, and whether there is a link now | The time of receipt alone. A change that a third device relays today may have left the phone a week ago |

## What each change gains by itself

Nothing here was timed. These tests hold each change.

| change | test |
| --- | --- |
| No default cut | the refusals in `internal/api/api_test.go`, and in `mobile` |
| Disputed changes | `cli/testdata/cuts.txtar`, `TestRevokeAsksForTheLastHonestChange` on a terminal, `TestTheAppAsksAboutChangesThatArrivedAfterTheTheft` in a browser |
| Signing tips | `TestRevokeAsks`, in which a thief writes while the question is on the screen |
| The last sync, the device's own list, and a move | `cuts.txtar`, `TestTheAppSaysWhatRetiringSomeoneLoses` |

## Wrong guesses

- **One list of tips seemed enough for a suspended key.** The old default had a cut for each grant, so that a suspended grant kept only what an earlier revocation had kept. To merge those by chain would have revived
  a suspended grant's work whenever the key had a second, unused grant. So a chain on which any grant is suspended keeps what is live now. If live work under another grant rests on suspended work, that comes back, and the dry run says so.
- **A revoker that has left out a group seemed to need no `partial` under rules 2,** where every grant is in the root. That was built and taken out. The refusal is also all that stops a cut by time from cancelling the key's whole work in that group,
  and a grant that is made inside a group is still valid. Its message now names both. It has since been narrowed, in a database that began under rules 2, to the groups in which the key could write: see [an independent check](membership-checked.md).

## What remains

A revoker that is still offline cannot list what it has not received. It is told only how far the key's work has arrived. No peer passes on cancelled work, so to keep that later takes a file and a move.
