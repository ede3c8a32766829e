// Package rebuild keeps a server's data in line with its replica's log, and replaces data that is not.
//
//   - Before each start it checks that replay of the log would make the data right (reuse.go).
//   - Data that has diverged is rewound, and data that is lost is fetched anew, from the primary (rewind.go). PostgreSQL's own
//     programs do that, through a [Tunnel] to the primary's port. Large data that is lost first asks for a whole copy (large.go).
//   - For a whole copy, it lists the base backup, and checks one (copy.go). The engine adds the log and what it stores beside that.
//   - Replay of a database's FILE_COPY clone can spoil any of those, which clones.go and clonehold.go prevent.
//
// A [Rebuilder] sees its engine only through [Replica], and never calls that with its own lock held.
package rebuild
