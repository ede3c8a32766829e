# The guard's own readers upset its count of a file's openings

A standby [counts the openings](../postgres-promotion.md#who-has-had-the-file-open) of its large files. The kernel merges equal events that follow each other, and a watch on the directory was meant to keep them apart.
That fails when two processors open or close one file at the same instant, as the guard's four hurried readers do thousands of times.
A count that was too high stayed so until the server stopped, and every promotion then read that segment with no limit of time. One that was too low could have hidden a stranger until the next match.

The readers now take turns at opening and closing a file, and a lease sets the count right after each restartpoint. `TestTheGuardsParallelReadersRaiseNoDoubt` failed in all of ten runs without the turns.
It was found by a model that had not written the code, in a trace of the counts.
