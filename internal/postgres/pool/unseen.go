package pool

import (
	"maps"
	"slices"

	"cellmend/internal/postgres/wal"
)

// A transaction is judged by the code from before it, and by that from after it. A route to code that was added and removed in between
// is in neither. It may have left a custom setting or a seed, which no survey finds. So a transaction that could have taken one is pinned.

// since returns the recent changes to a database after a count, and reports whether those have all that add a route. The caller holds mu.
func (c *Changes) since(count uint64, database uint32) (after []*wal.CatalogChange, whole bool) {
	now := c.count.Load()
	for n := max(count, now-min(now, recentChanges)); n < now; n++ {
		if change := &c.recent[n%recentChanges]; change.Database == database || change.Database == 0 {
			after = append(after, change)
		}
	}
	return after, c.forgottenAdd <= count
}

// addsTo reports whether a route may have been added since some code was read.
func (c *Changes) addsTo(known *code) bool { return known == nil || c.lastAdd.Load() > known.shown }

// passingNames returns the names at which a route may have been added since some code was read, and then removed.
// The empty name stands for any.
func (c *Changes) passingNames(known *code) (names []string) {
	if known == nil {
		return []string{""}
	} else if !c.addsTo(known) {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	after, whole := c.since(known.shown, known.database)
	if !whole {
		return []string{""}
	}
	relations, functions := map[uint32]string{}, map[uint32]string{}
	for i := range c.recent {
		if change := &c.recent[i]; change.Database == known.database {
			maps.Copy(relations, change.MadeRelations)
			maps.Copy(functions, change.MadeFunctions)
		}
	}
	name := func(key uint32, old, made map[uint32]string) {
		one, isOld := old[key]
		other, isMade := made[key]
		if !isOld && !isMade {
			names = append(names, "")
		}
		names = append(names, slices.DeleteFunc([]string{one, other}, func(name string) bool { return name == "" })...)
	}
	var removed bool
	for _, change := range slices.Backward(after) {
		switch {
		case !removed || !change.Adds:
		case change.Unlisted:
			return []string{""}
		default:
			before := len(names)
			for _, relation := range change.Relations {
				name(relation, known.relations, relations)
			}
			if len(names) > before {
				names = append(names, "truncate") // it can cascade to a table that it does not name
			}
			for _, function := range change.Functions {
				name(function, known.functions, functions)
			}
		}
		removed = removed || change.Removes
	}
	return names
}

// mayReach reports whether the loan's transaction can have got to any of some names, by the code from before it.
func (l *loan) mayReach(names []string) (reaches bool) {
	if len(names) == 0 {
		return false
	}
	found := map[string]bool{}
	for len(names) > 0 {
		name := codeName(names[0])
		if names = names[1:]; inAnyRequest(name) {
			return true
		} else if !found[name] {
			found[name], names = true, append(names, l.began.users[name]...)
		}
	}
	for _, st := range l.ran {
		scan(st.text, false, func(name string) { reaches = reaches || found[name] })
	}
	return reaches || l.ranBytes > maxRanBytes
}

// followOwnCode takes the tag of each of the client's commands, or "" for an error. Nobody else sees a function before its commit,
// so the pool can't read one that its own transaction may run.
func (l *loan) followOwnCode(tag string) {
	switch tag {
	case "COMMIT", "COMMENT", "GRANT", "REVOKE":
	case "CREATE EXTENSION", "ALTER EXTENSION":
		l.effect.pin("an extension's script")
	default:
		if l.madeCode {
			l.effect.pin("a function that its own transaction has made, and may have run")
		}
		l.madeCode = tag == "CREATE FUNCTION" || tag == "CREATE PROCEDURE"
	}
}
