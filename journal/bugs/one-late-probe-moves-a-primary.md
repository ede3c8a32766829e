# One slow link moved a primary whose other link had no figure yet

On a crowded machine, a storm of logins once got a primary moved as `primary-slow`. The evidence gave 199 ms to one follower, and no time at all to the other.

That fault is meant for a primary all of whose links are slow, and is acted on within a second. But a link is called slow after one probe, and quick only after 32,
and is not reported until its database port has been tried, which such a storm delays. So for a while the only link that is known is the slow one.

A streaming follower's link that has no figure now counts as one that may be quick. The fault is then `primary-badly-placed`, which must last for 10 s.
A slow disk is judged as before. `TestOneSlowLinkDoesNotBlameAPrimaryWhoseOtherIsUnmeasured` has that run's evidence, and failed without the fix, which added 3 lines and removed 1.
