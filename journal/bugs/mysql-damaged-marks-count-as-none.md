# A MySQL replica trusted its files when its notes on them were damaged

An outside check, by a model, found it. A `marks` file that failed its checksum counted as none, so the disk fault that spoiled it also hid any file that had gone back.

Such a replica now counts as damaged, and takes a copy. `TestFilesWhoseMarksAreDamagedAreNotTrusted` shows it. A file that is deleted still counts as none, since a copy and adopted data begin without one.
