// Package fileset has the two ends of a whole copy for an engine whose data is in real files, and whose code runs on goroutines.
//
// [Give] turns a function that lists the copy's files into an engine.CopySource. A [Dir] is an engine.Tree.
package fileset
