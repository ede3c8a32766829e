package main

import "testing"

func TestClientsVariablesInAHostsEnvironmentDoNotReachItsGuards(t *testing.T) {
	t.Setenv("PGTARGETSESSIONATTRS", "read-write")
	startFleet(t).awaitHealth(t)
}
