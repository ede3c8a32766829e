# A MySQL follower whose relay log was deleted never applied again

A tester, a model, found this. The follower went on acknowledging, and showed only as lagging, with no remedy.

The server names a new relay log after the highest that exists, so it gave the deleted one's name again, and listed that twice. Its applier then read the same file over and over, and so looked busy.

When an applier stands still, the guard now reads that list. A repeated name counts as a hang, and the restart throws the relay logs away.
To count that state of the applier as idle would also have restarted one that reads a large event from a slow disk.

`cases/fixed/mysql-deleted-relay-log-stalls-a-follower` shows it.
