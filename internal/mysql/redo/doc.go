// Package redo reads from InnoDB's redo log which pages a server has changed. It does not say how they were changed.
//
// A position in the log counts its bytes from the server's first day. Each page has that of its last change in its header.
// Every change that began before the log's checkpoint is in its tablespace's file, on disk, and a recovery repeats only the later ones.
//
// The log is a row of blocks with checksums (log.go). Records run on from block to block, and have no lengths, so each kind must be
// known in order to find the next (record.go). They come in groups, and each block says where its first group begins. Records count only
// if they end exactly there, so a kind that a later MySQL adds or changes makes a gap, and no wrong record.
package redo
