package main

import (
	"context"
	"encoding/json"
	"fmt"
	"time"
)

// openFault is a row of "cellmend faults". Its name is empty for a replica that has none.
type openFault struct {
	Name, Replica, Agent, Evidence, Wait string
	Since                                int64 `json:"since_unix_ms,string"`
	Attempts                             int
	Stuck                                bool
}

// attempt is a row of "cellmend history".
type attempt struct {
	Fault, Replica, Lock, Error string
	Started                     int64 `json:"started_unix_ns,string"`
}

func (l lab) faultOf(ctx context.Context, p process) (openFault, error) {
	out, err := l.run(ctx, "faults", "--json")
	if err != nil {
		return openFault{}, err
	}
	var status struct{ Faults []struct{ Fault openFault } }
	err = json.Unmarshal(out, &status)
	for _, row := range status.Faults {
		if row.Fault.Replica == p.Name {
			return row.Fault, err
		}
	}
	return openFault{}, err
}

func (l lab) awaitFault(ctx context.Context, p process, match func(openFault) bool) (fault openFault, err error) {
	err = await(ctx, time.Now(), func(ctx context.Context) (err error) {
		if fault, err = l.faultOf(ctx, p); err == nil && !match(fault) {
			return fmt.Errorf("%s has the fault %+v", p.Name, fault)
		}
		return err
	})
	return fault, err
}

func named(name string) func(openFault) bool {
	return func(fault openFault) bool { return fault.Name == name }
}

// attempts returns the repairs of a replica that began after a time.
func (l lab) attempts(ctx context.Context, p process, since time.Time) (later []attempt, err error) {
	out, err := l.run(ctx, "history", p.Name, "--json", "--limit", "0")
	if err != nil {
		return nil, err
	}
	var list struct{ Repairs []attempt }
	err = json.Unmarshal(out, &list)
	for _, a := range list.Repairs {
		if a.Started > since.UnixNano() {
			later = append(later, a)
		}
	}
	return later, err
}
