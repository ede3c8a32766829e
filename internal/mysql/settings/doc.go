// Package settings keeps a MySQL server as its group's declaration in the fleet file says.
//
// A [Keeper] stores the declaration, gives each start its settings, and sets in a running server those that can be set there.
// It remembers each value as the server then shows it, so that a probe finds drift by comparing text. It also stores the last
// settings with which a server started, and falls back on those if a new declaration keeps the server from starting.
package settings
