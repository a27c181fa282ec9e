# draft-lost-with-shelter: a typed note vanished when its shelter was deleted elsewhere

**Status:** fixed.

**Found by.** An independent check of the fixes to the screens, in a real browser.

**How it showed.** Another device deleted a shelter while a note for it was being typed. The sheet closed with no word.

**Cause.** The sheet was drawn only while its shelter was listed, so it went without asking about its draft.

**Fix.** The sheet stays until a person closes it, even if no shelter is left. It says that the shelter has been removed, and shows only the note or the delivery that is being typed, which can be copied.

**Test.** `TestADraftOutlastsItsShelter`, in e2e/field. It fails on the app of 2b182f6b, from before the fix.

**Cost.** One tap to close the sheet of a removed shelter.

**Not changed.** By reading, a person's sheet closes in the same way if their grant leaves the list while their name is being corrected. That was not reproduced.

**An independent try at breaking it.** The shelter was deleted and then entered again; the draft stayed through both.
