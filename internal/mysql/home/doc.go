// Package home is the layout of a MySQL replica's directory, which the engine, the tools that move data in and out, and the lab all use.
//
// The server's files and the log lie together in one directory, so that a whole copy can take their place in one rename.
package home
