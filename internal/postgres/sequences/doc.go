// Package sequences keeps a promoted server from giving out a sequence's values for a second time.
//
// A sequence's log_cnt is how many more values it may give with no WAL record. The record of a draw has that count
// at zero, so a standby is always ahead of every value that was given. But SET LOGGED and CREATE DATABASE log a
// sequence's page as it is, and a standby never hears of the next log_cnt values. A promoted server must therefore
// pass over those values, by drawing them, before anyone else draws.
//
// A [Pass] does that for one promotion, a database at a time. The server holds each process that is about to enter a
// database, be it a client's backend or a background worker, until [Pass.Admit] has returned for it. The pass also
// goes through the open databases by itself, so that few logins have to wait. A promotion waits for none of this.
// The sequences' files show the few that need a draw, among those whose pages the server has written.
//
// A database that is closed to connections can't be entered by the guard either, so it waits for its first login after
// it has been opened. Until then new databases are passed over too, since they may be copies of it.
//
// Sometimes only a client can remove what stands in the way. Clients are then let in as guests, but only for as long as
// nobody can draw (guests.go):
//
//   - If a prepared transaction is in the way, the guard locks pg_sequence, which each session's first draw must read.
//   - At the limit of transaction IDs, no draw after a checkpoint can succeed. The guests are ended just before the limit moves.
package sequences
