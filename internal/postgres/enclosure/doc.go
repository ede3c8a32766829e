// Package enclosure keeps a server, and all that it starts, from its host's keys and from other shards' files.
//
// All of a host's servers run as one user, and a superuser can have its server read any file or run any program. So each gets a user
// namespace of its own, from which the kernel shows it no other process's memory, directories or open files, and a mount namespace in
// which the hidden files are covered. It has no capability there, and so can't uncover them. Its guard can: see [Survey.Rebuild].
// A machine that allows no such namespaces uses Landlock, whose rules are fixed when the server starts.
//
// Go can't mount between a fork and an exec. The command therefore starts as this program, which this package takes over as it is initialized.
// journal/confined-servers.md has the other designs.
package enclosure
