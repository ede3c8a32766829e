// Package queue paces the heavy work of one machine: starts, whole copies and bootstraps.
//
// Work that all begins together all ends late together, and misses its deadlines. Many agents ask things of one machine, so
// only its host can count them. Each piece of work takes a ticket, and begins once that is called. Until then it has no
// deadline, and has changed nothing.
//
// The queue decides only when work begins. It permits nothing, so a host that restarts may forget it.
package queue
