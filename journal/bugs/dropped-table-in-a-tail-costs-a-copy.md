# A table that a lost tail dropped cost a whole copy

Found by a model that had not written the code, from the copies in runs of `cases/slow/postgres-rejoins`. It was never released.

`Cut` killed the old primary's server before it knew what the tail held. The next start checked the files against a log that no longer had the tail,
so a file that the tail had dropped or truncated passed for damaged. The replica then took a whole copy where a rewind would have done. Nothing was lost.

The tail is now read first. If it shortens a file, or is too long to read, the server goes on running, replays its own WAL and is rewound.
`TestATailThatDropsAnOldTableCostsNoWholeCopy` fails without that.
