// Package pages finds a file of InnoDB's that has been put back to an earlier copy. InnoDB takes such a file for sound.
//
// The main check goes by content (changes.go). A [Keeper] follows the server's redo log up to its checkpoint, and so knows the last
// changed pages of each tablespace. No recovery would repeat those changes, so a file that lacks one is damaged, whoever wrote it.
// It knows many more pages than it can read at each check, and reads those as time allows (ledger.go).
//
// Any other page may go back too, and reading them all would take too long. So the Keeper also stores a mark for each file, and looks
// for signs that something other than the server has written it:
//
//   - The same tablespace is in another file. The server renames its files, but never copies one (mark.go).
//   - The file has been emptied and written anew, which breaks its seal: a block that is reserved far beyond its end (seal.go).
//   - While the server had the file open, another process had it open for writing (watch.go).
//   - The file was written after the server's last work, and the server had no page on its way there (journals.go).
package pages
