# quick-taps-dropped: quick taps on "10 arrived" were dropped in silence

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** Three taps, 340 ms apart, counted 20 people in.

**Cause.** The guard against double taps spared only a second tap on the same + or −.

**Fix.** The buttons for arrivals are counting controls too. A tap on any counting control after a tap on any other is kept, so a quick tap on a neighbouring button counts as well.

**Test.** `TestEveryQuickTapOnACountIsCounted`, in e2e/field.

**Cost.** An accidental double tap counts twice, as it does on +. The total shows it.

**Rejected.** Sparing every button whose words have not changed. That would make two top-ups of a double tap, and those cannot be undone.

**An independent try at breaking it.** Twelve taps on two buttons, 0 to 300 ms apart; all 72 people were counted.
