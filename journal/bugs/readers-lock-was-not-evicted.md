# A reader whose lock held up replay was not cancelled

The last current standby cancels the readers that hold up its replay. It did so for snapshots, but not for locks, because `pg_blocking_pids` knows nothing of the process that replays.
The query now joins the locks themselves.

A model found it within minutes of writing it, with a test on a whole fleet. The engine's test had passed, because the server ended the reader after 30 s. That test now checks who ended it.
No release had the bug.
