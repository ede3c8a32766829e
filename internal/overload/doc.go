// Package overload decides which requests a port refuses, so that its useful work does not fall as the offered work rises.
//
// A [Limit] bounds a request's whole wait: the age that it has already, and the time that the work ahead of it will take.
// A request that would pass the bound is refused before anything is done for it. Only answers move the measure,
// so a database that has stopped, as in a failover, refuses nothing.
//
// The package knows no engine, and has no clock, lock or goroutine. The caller chooses the unit of work, which is called weight.
package overload
