package screen

import (
	"slices"
	"strings"

	"cellmend/internal/mysql/server"
	"cellmend/internal/mysql/syntax"
)

// mayWriteTo reports whether a statement may write a table of a kind, searched or documentIDs, given that some word of it leads to one.
// A plain write changes only its own tables, and what their triggers and cascades and its functions do.
func (w *walk) mayWriteTo(kind settings, statement syntax.Phrase, reach *reach) bool {
	var targets syntax.Phrase
	switch verb := statement.At(0); {
	case verb.Is("insert", "replace"):
		targets = statement.From(1).Skip("low_priority", "delayed", "high_priority", "ignore", "into")
		_, _, rest := targets.Name()
		targets = targets[:len(targets)-len(rest)]
	case verb.Is("update"):
		targets, _, _ = statement.From(1).Cut("set")
	case verb.Is("delete"):
		targets, _, _ = statement.From(1).Skip("from").Cut("where")
	default:
		return true
	}
	for key := range keysIn(statement) {
		if reach.leads[key].named.reads&kind != 0 {
			return true
		}
	}
	schema, name, rest := targets.Name()
	if schema != "" && len(rest) == 0 && !reach.leads[keyOf(name)].changed.cascades && w.screen.atlas.isOtherTable(kind, schema, name) {
		return false
	}
	return reach.effectOf(keysIn(targets), true).reads&kind != 0
}

// isOtherTable reports whether a name has no view or trigger in any schema, and no table of a kind in one.
func (a *atlas) isOtherTable(kind settings, schema, name string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	ofKind := func(part server.Part) bool {
		return table{part}.reads()&kind != 0 && strings.EqualFold(part.Owner.Schema, schema)
	}
	return !slices.ContainsFunc(a.known[keyOf(name)], func(d definition) bool {
		return d.kind == server.View || d.kind == server.Trigger || slices.ContainsFunc(d.table, ofKind)
	})
}
