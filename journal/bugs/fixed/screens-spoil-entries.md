# screens-spoil-entries: seven faults on the screens spoiled what was entered

**Status:** fixed.

**How it showed.** Taps landed on another item when the list moved. A moved note wiped the target's. A moved count was still called overwritten. A count below zero swallowed arrivals. Two first deliveries were called counted twice. A new task went to the first shelter when its own was deleted. The console's Close dropped a draft.

**Cause.** Each screen took the rows to stay as they were while a person worked on them.

**Fix.** A list keeps its order for 1.5 s after a touch, and a repeated tap follows a count that something else has pushed away. A move shows the target's note, and asks. A notice lapses once its write is moved. A count below zero [asks for a recount](below-zero-made-up-twice.md). A first delivery makes its row, and then adds. A choice that is gone must be made again. Close asks.

**Test.** e2e/field/moving_test.go, and `TestCloseAsksBeforeItDiscardsADraft` in e2e/console.
