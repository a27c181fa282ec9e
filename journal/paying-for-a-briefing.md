# A ticket says how many it can pay for

## The problem

With the example's allowances, a coordinator's ticket for 200 admitted 109. The rest were told that the inviter could not answer, and to try again, while its status showed 68 MB left.
A grant hands on the volunteer's 4 MB, and a coordinator keeps the last eighth of its 512 MB for revocations. The inviter had no word for a spent allowance, so it sent the one for any other failure.

Separately, a lead who enrolled one coordinator had "handed on" over 64 MB, and every device said that it might be stolen.

## What was chosen

- **A ticket for more than the allowance pays for is refused,** with the number. Places on the inviter's other open tickets for that role count too. A warning was rejected: it is read at the desk, and the failure comes in the hall.
  To set the allowance aside for the ticket was rejected too, since the inviter could then not write while a forgotten ticket was open.
- **The count is an estimate that errs low.** It prices each grant as if it named 256 heads. With the example's allowances it gives 109, the number that was admitted. `TestAnInviterSaysHowManyItCanPayFor` spends the allowance, and finds it at most two too low.
- **A join that cannot be paid for says so,** and so does one that meets a full disk. The ticket stays good.
- **The status gives the reserve.**
- **`heavy_writer` counts what a key has written, or how many grants it has made,** and not the allowances that it has handed on. A higher bar for those would not do: a briefing of 200 hands on 800 MB, more than a stolen coordinator can.
  That thief's spending still raises `low_allowance` at its superiors.

## The result

`TestABriefingEnrolsEveryoneWhoComes` runs every command as a process. The ticket for 200 is refused, the coordinator gets one top-up, and 200 devices then join from one ticket, eight at a time. The whole test took 6.7 s on a busy machine with 32 cores.
