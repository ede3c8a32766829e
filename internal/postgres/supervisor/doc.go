// Package supervisor watches one run of a PostgreSQL server, and says when that must end or the server is of no use.
//
// A [Watcher] has two jobs, and publishes what each finds to its engine:
//
//   - Watch probes the server (probe.go), and follows WAL through its stages (progress.go). It ends with a [Fault] if the server exits,
//     hangs or is stuck. It also keeps the guard's own role and session usable (login.go). It probes ten times a second while anything
//     is in doubt, and otherwise mostly asks the kernel (glance.go).
//   - TryLogins logs in as a new client would, since the guard's lasting session goes on working when no other can begin (trials.go).
//     It does so when a client has not got in, after any event that could keep one out, and in each sweep.
//
// Every deadline is on progress, and is measured on the server's own clock, which package child keeps for any engine. So a server that
// waits for a processor, a disk or its guard is only slow. A wait for a user's lock is no fault either, since another member would meet it too.
//
// A Watcher has no lock. Each job owns its state, and the engine gets copies.
package supervisor
