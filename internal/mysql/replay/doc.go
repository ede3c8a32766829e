// Package replay brings a server that has just started in line with a log.
//
// [Attach] finds the server's place in the log, and makes the guard its source. [Send] then gives it entries. The engine does that
// for every run of its server, and the tools that hand data back do it once.
package replay
