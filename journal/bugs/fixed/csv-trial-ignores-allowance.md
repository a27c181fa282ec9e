# csv-trial-ignores-allowance: a CSV file passes its trial though the device cannot pay for all of it

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** A dry run said "30,000 rows can be saved". The import saved 9,000, and failed with the right line (P165).

**Cause.** The trial had the ledger judge only one batch for each table and group.

**Fix.** The trial prices every batch, with a reference to each parent and a life for each update, and compares the sum in each group with what the device has left. The refusal says how much the file costs, and up to which line the allowance reaches.

**Cost.** A device that has an allowance encodes each row once more. The sum is an estimate: a key that was used before, or a parent that several devices entered, costs some bytes more, and other writes may spend meanwhile. A file that only just fits can still stop near its end, and names the line.

**Test.** `TestAFileBeyondTheAllowanceFailsItsTrialAtAboutTheRightLine` in internal/transfer. The rows before the line that it names are saved, and 300 more are refused.
