package check

import "cellmend/internal/lab/history"

// voids has, by fault, the lifts that say that an injection failed.
type voids map[int]*history.Lift

// readVoids reads a history ahead of its judging, since an injection can fail
// long after a failover that its fault would have explained.
func readVoids(dir string) (voids, error) {
	reader, err := history.Open(dir)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	found := voids{}
	// Damage is reported when the judging reaches it.
	for e, err := reader.Next(); err == nil; e, err = reader.Next() {
		if e.Lift != nil && e.Lift.Void {
			found[e.Lift.Fault] = e.Lift
		}
	}
	return found, nil
}
