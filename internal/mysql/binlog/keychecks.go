package binlog

import (
	"math/big"
	"slices"
)

// noKeyChecks is the flag of an event whose first row was written with foreign_key_checks off.
const noKeyChecks = 0x02

func hasRows(kind Type, body []byte) bool {
	return len(body) > rowsHeadBytes && (kind == Insert || kind == Update || kind == Delete || kind == partialUpdate)
}

// WithEvenKeyChecks turns foreign_key_checks off for all of each statement that has it off for some rows.
// It also returns the tables that such statements update or delete from.
// If childless is not nil, it does the same for each statement that updates and deletes only in tables which pass that test.
func (t *Transaction) WithEvenKeyChecks(childless func(Table) bool) (_ *Transaction, changed []Table) {
	// mixed has a bit for each statement.
	var mixed big.Int
	var number int
	var on, off bool
	for header, body := range t.Contents {
		if !hasRows(header.Type(), body) {
			continue
		}
		on, off = on || body[rowFlagsAt]&noKeyChecks == 0, off || body[rowFlagsAt]&noKeyChecks != 0
		if on && off {
			mixed.SetBit(&mixed, number, 1)
		}
		if body[rowFlagsAt]&endsStatement != 0 {
			on, off, number = false, false, number+1
		}
	}
	if mixed.Sign() == 0 && childless == nil {
		return t, nil
	}
	var mayCascade bool
	number = 0
	for change, ends := range t.Changes() {
		if mixed.Bit(number) == 1 && change.Kind != Insert && !slices.Contains(changed, change.Table) {
			changed = append(changed, change.Table)
		}
		mayCascade = mayCascade || childless == nil || change.Kind != Insert && !childless(change.Table)
		if ends {
			if !mayCascade {
				mixed.SetBit(&mixed, number, 1)
			}
			mayCascade, number = false, number+1
		}
	}
	return t.rebuild(func() rewriter {
		number := 0
		return func(kind Type, body []byte) []byte {
			if !hasRows(kind, body) {
				return body
			}
			if mixed.Bit(number) == 1 {
				body = slices.Clone(body)
				body[rowFlagsAt] |= noKeyChecks
			}
			if body[rowFlagsAt]&endsStatement != 0 {
				number++
			}
			return body
		}
	}), changed
}
