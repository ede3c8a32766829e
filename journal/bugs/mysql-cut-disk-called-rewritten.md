# A MySQL file was called rewritten after its disk was cut off

A developer, a model, saw `TestPowerCutsOfEveryReplicaLoseNothing` fail once in 20 runs: "mysql.ibd has been written since the server stopped".

The cause is inferred. The file was newer than the journals, and the checkpoint had passed its pages. A checkpoint can be synced without its file's time, so a cut can leave just that.
The guard allowed for lost times only after a reboot, and a disk can be cut off with none.

A file that was written within 5 s of the journals is now excused by any page of its own in a doublewrite file. Its content is checked as before. `TestADiskMayKeepACheckpointAndLoseItsTime` shows it.
