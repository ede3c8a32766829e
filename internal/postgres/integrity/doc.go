// Package integrity finds what a server's files have lost, before a client is shown a table without its rows.
//
// A server opens a file only when a client needs it, and takes a short or an old one for valid. So a [Check] runs beside each run of the server:
//
//   - It watches for files that are removed, and asks the catalog whether it still names them (check.go).
//   - It works out from the log how much each file must hold, and measures those that have been written (extents.go).
//   - It reads every page, and again when its file changes (scrub.go, shortlist.go). It compares each with what the log has put there
//     (flaws.go), unless the server has yet to write it (recent.go), and believes only what a second reading shows and the log can't account for (inspect.go).
//
// What it finds becomes the [Losses], which are stored, since replay soon hides a loss by making the file anew. The [Checker] keeps them,
// and a promotion or a copy first asks it to Verify the files. A promotion reads little beyond what nothing accounts for (promotion.go).
// With many databases, it leaves most until they are entered (entrance.go).
//
// A Checker sees its engine only through [Replica], and never calls that with the lock of its findings held. So the engine may ask for the
// Checker's findings under its lock.
package integrity
