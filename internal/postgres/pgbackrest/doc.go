// Package pgbackrest runs pgBackRest for one shard's repository, and reads what it says. It decides nothing: package backups
// says when a backup is taken, and package restore which one is brought back.
//
// pgBackRest's own locks reach no further than one machine, so callers see to it that only a serving primary writes.
// [Turn] paces the work on a host, and [Progress] is what an operator is shown of it.
package pgbackrest
