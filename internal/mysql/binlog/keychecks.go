package binlog

import "slices"

// noKeyChecks is the flag of an event whose first row was written with foreign_key_checks off.
const noKeyChecks = 0x02

func hasRows(kind Type, body []byte) bool {
	return len(body) > rowsHeadBytes && (kind == Insert || kind == Update || kind == Delete || kind == partialUpdate)
}

// WithEvenKeyChecks turns foreign_key_checks off for all of each statement that has it off for some rows.
// It also returns the tables that such statements update or delete from.
// If childless is not nil, it does the same for each statement that updates and deletes only in tables which pass that test.
func WithEvenKeyChecks(transaction []byte, contents Contents, childless func(Table) bool) (_ []byte, changed []Table) {
	mixed, number := map[int]bool{}, 0
	var on, off bool
	for header, body := range contents {
		if !hasRows(header.Type(), body) {
			continue
		}
		on, off = on || body[rowFlagsAt]&noKeyChecks == 0, off || body[rowFlagsAt]&noKeyChecks != 0
		if on && off {
			mixed[number] = true
		}
		if body[rowFlagsAt]&endsStatement != 0 {
			on, off, number = false, false, number+1
		}
	}
	if len(mixed) == 0 && childless == nil {
		return transaction, nil
	}
	var mayCascade bool
	number = 0
	for change, ends := range contents.Changes() {
		if mixed[number] && change.Kind != Insert && !slices.Contains(changed, change.Table) {
			changed = append(changed, change.Table)
		}
		mayCascade = mayCascade || childless == nil || change.Kind != Insert && !childless(change.Table)
		if ends {
			mixed[number] = mixed[number] || !mayCascade
			mayCascade, number = false, number+1
		}
	}
	number = 0
	return rebuild(transaction, contents, func(kind Type, body []byte) []byte {
		if !hasRows(kind, body) {
			return body
		}
		if mixed[number] {
			body = slices.Clone(body)
			body[rowFlagsAt] |= noKeyChecks
		}
		if body[rowFlagsAt]&endsStatement != 0 {
			number++
		}
		return body
	}), changed
}
