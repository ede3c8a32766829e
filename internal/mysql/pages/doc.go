// Package pages finds a file of InnoDB's that has been put back to an earlier copy. InnoDB takes such a file for sound.
//
// A [Keeper] stores a mark for each tablespace's file, and finds damage in any of these:
//
//   - The same tablespace is in another file. The server renames its files, but never copies one (mark.go).
//   - The file has been emptied and written anew, which breaks its seal: a block that is reserved far beyond its end (seal.go).
//   - While the server had the file open, another process had it open for writing (watch.go).
//   - The file was written after the server's last work, and the server had no page on its way there (journals.go).
//   - A page is older than it was. Each begins with the position in the redo log of its last change, which never falls (sweep.go).
//
// The first four go by how the file was put back, so the copy's age does not matter. The last goes by content alone, so it also
// serves for a disk that loses writes, and for a data directory that has been moved as a whole.
package pages
