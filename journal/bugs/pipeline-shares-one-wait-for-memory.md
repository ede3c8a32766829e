# A simdb pipeline's reads shared one wait for memory

Found by `TestClientsThatReadGetEveryReplyWhileMemoryIsShort`, which failed twice under the race detector.

## How it showed

A client that kept reading its replies got `REFUSED RETRY too much memory is held for replies`.

## Cause

A read may wait 5 s for memory. That time began at the batch's first wait and never began again, so a batch that made steady progress for 5 s had its next read refused at once.

## Fix

The wait begins again after each answer. Once a read has waited in vain, the rest of its batch still does not wait.

## Test

The same test, unchanged, with the race detector and ten copies to a core: it failed 13 of 20 runs before, and 3 of 20 after. On less crowded cores it passed 20 of 20.
The three were not traced. Waiting reads take no turns, so one can probably lose to the others for a whole 5 s. That is open.

Turns were tried later: the port kept room for the read that had waited longest. With the race detector and ten copies to a core, among other
load, the test then failed 4 of 40 runs, against 0 of 40 without that, so it was dropped. One failure was still a refusal. Three were closed
connections, and the one that was traced had been taken for stuck after its client had read nothing for a second.

## Cost

A batch can wait longer in all before it is refused.
