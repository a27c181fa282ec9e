# home-names-group-that-was-left: the status's `home` named a group that the device had left

**Status:** fixed.

**How it showed.** A volunteer moved from the north to the south. `home` stayed the north, and the app said that the phone was shut out.

**Cause.** `home` went by the enrolment alone. The app also kept its owner's choice of a group after that grant had ended.

**Fix.** Once no accepted live grant covers that scope, `home` is the one scope of those grants, or missing. The app chooses only among live grants.

**Test.** `TestHomeIsNeverAGroupThatAMemberHasLeft`, in internal/testing/acceptance/members, and `TestAVolunteerWhoHasMovedToAnotherGroupIsNotShutOut`, in e2e/field.
