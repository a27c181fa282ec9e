# Decisions: a bed, a task or a delivery is given once

## The problem

Two online devices that claimed one bed with an `UPDATE` both won, 50 times in 50, and no conflict was listed. [The guide](../docs/decisions.md) has what was built: procedures that a named device runs in turn, and that a second device witnesses.
