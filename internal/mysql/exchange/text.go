package exchange

import "cellmend/internal/mysql/wire"

// Text returns the SQL of a whole ComQuery or ComPrepare.
func (t *Tracker) Text(command []byte) []byte {
	f := &wire.Fields{Rest: command[1:]}
	if command[0] == wire.ComQuery && t.chosen&wire.QueryAttributes != 0 {
		skipAttributes(f)
	}
	return f.Rest
}

// skipAttributes passes over their count, which of them are NULL, their types and names, and their values.
func skipAttributes(f *wire.Fields) {
	const most = 1<<16 - 1
	count := min(f.Packed(), most)
	if f.Packed(); count <= 0 {
		return
	}
	nulls := make([]byte, (count+7)/8)
	copy(nulls, f.Take(len(nulls)))
	f.Take(1)
	var types []byte
	for i := range count {
		kind := byte(f.Number(2))
		if f.Take(f.Packed()); nulls[i/8]&(1<<(i%8)) == 0 {
			types = append(types, kind)
		}
	}
	// These are the types of numbers. Any other value has its length before it.
	widths := map[byte]int{1: 1, 2: 2, 3: 4, 4: 4, 5: 8, 8: 8, 9: 4, 13: 2}
	for _, kind := range types {
		if width, fixed := widths[kind]; fixed {
			f.Take(width)
		} else {
			f.Take(f.Packed())
		}
	}
}
