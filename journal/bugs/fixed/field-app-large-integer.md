# field-app-large-integer: one allowed insert blanked the volunteers' app on every device

**Status:** fixed.

**How it showed.** A coordinator entered a shelter whose capacity was 9007199254740993. The app then showed an empty page, and its screen for revoking could not be reached.

**Cause.** The client gives such an integer as a bigint, the map subtracted a number from it, and nothing caught the exception.

**Fix.** `useRows` makes numbers of bigints. Each screen, the notices and the sync button have an error boundary, so that whatever else cannot be shown leaves the rest usable.

**Test.** `TestTheAppShowsIntegersOfAnySize` in e2e/field/liars_test.go. It fails without the fix with "never: shows Riverside Gym". The first reproduction now passes.

**Cost.** The app shows an integer beyond 53 bits rounded.

**Attempts to break it.** An independent check read the map and the schema for other values that could throw. Coordinates are bounded by a `CHECK`, and text reaches the map only as text. No new attack was run.
