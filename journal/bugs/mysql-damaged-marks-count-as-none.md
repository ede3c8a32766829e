# A MySQL replica trusted its files when its notes on them were damaged

An outside check, by a model, found it. A `marks` file that failed its checksum counted as none, so the disk fault that spoiled it also hid any file that had gone back.

Such a replica now counts as damaged, and takes a copy. `TestFilesWhoseMarksAreDamagedAreNotTrusted` shows it.

A deleted file at first still counted as none, since a copy and adopted data began without one. They now get an empty one before they are put in place, so its absence is damage too.
`TestFilesWhoseMarksAreGoneAreNotTrusted` shows it. An older guard that is upgraded between taking a copy and starting its server costs one more copy.
