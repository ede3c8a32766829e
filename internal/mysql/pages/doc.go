// Package pages finds a table's file that has been put back to an earlier copy. InnoDB takes such a file for sound.
//
// Each page on disk begins with the position in the redo log of its last change, which never falls while its tablespace lasts.
// A [Keeper] reads those in the files that have changed, a few at a time, and stores each file's newest as a mark. A start is
// refused if a marked page is older than its mark. A copy that is no older than the latest mark is not found.
package pages
