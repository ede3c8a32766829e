package binlog

import "cellmend/internal/mysql/wire"

type bitmap []byte

func bitmapBytes(bits int) int { return (bits + 7) / 8 }

func (b bitmap) has(bit int) bool { return bit/8 < len(b) && b[bit/8]&(1<<(bit%8)) != 0 }

func (b bitmap) set(bit int) { b[bit/8] |= 1 << (bit % 8) }

// column says how long a value is: it has some fixed bytes, or some that give the length of the rest.
type column struct {
	fixed, prefix int
	json          bool
}

// readColumns takes a table map, after its names.
func readColumns(c *wire.Fields) (columns []column) {
	types := c.Take(c.Packed())
	details := &wire.Fields{Rest: c.Take(c.Packed())}
	for _, kind := range types {
		columns = append(columns, readColumn(kind, details))
	}
	if c.Failed || details.Failed || len(details.Rest) > 0 {
		return nil
	}
	return columns
}

func readColumn(kind byte, details *wire.Fields) column {
	const (
		tiny, short, long, float, double, longLong, medium, date, year = 1, 2, 3, 4, 5, 8, 9, 10, 13
		varchar, bit, timestamp, datetime, time                        = 15, 16, 17, 18, 19
		vector, json, decimal, enum, set, blob, char, geometry         = 242, 245, 246, 247, 248, 252, 254, 255
	)
	switch kind {
	case tiny, year:
		return column{fixed: 1}
	case short:
		return column{fixed: 2}
	case medium, date:
		return column{fixed: 3}
	case long:
		return column{fixed: 4}
	case longLong:
		return column{fixed: 8}
	case float, double:
		return column{fixed: details.Number(1)}
	case time:
		return column{fixed: 3 + (details.Number(1)+1)/2}
	case timestamp:
		return column{fixed: 4 + (details.Number(1)+1)/2}
	case datetime:
		return column{fixed: 5 + (details.Number(1)+1)/2}
	case bit:
		return column{fixed: bitmapBytes(details.Number(1)) + details.Number(1)}
	case decimal:
		digits, scale := details.Number(1), details.Number(1)
		return column{fixed: decimalBytes(digits-scale) + decimalBytes(scale)}
	case blob, geometry, vector, json:
		return column{prefix: details.Number(1), json: kind == json}
	case varchar:
		return textOf(details.Number(2))
	case char:
		actual, length := details.Number(1), details.Number(1)
		if actual == enum || actual == set {
			return column{fixed: length}
		}
		// Two more bits of the length are kept, inverted, in the type.
		return textOf(length | (^actual&0x30)<<4)
	}
	details.Failed = true
	return column{}
}

func decimalBytes(digits int) int { return digits/9*4 + (digits%9+1)/2 }

func textOf(longest int) column { return column{prefix: 1 + min(1, longest>>8)} }

// cell is a column's part in the image of a row, as the binlog has it. It is zero if the image lacks the column.
type cell struct {
	present, null bool
	value         []byte
}

// readImage overwrites the cells of the columns that are present.
func readImage(c *wire.Fields, columns []column, present bitmap, cells []cell) {
	var count int
	for i := range columns {
		if present.has(i) {
			count++
		}
	}
	nulls, place := bitmap(c.Take(bitmapBytes(count))), 0
	for i, column := range columns {
		if !present.has(i) {
			continue
		}
		start := c.Rest
		if !nulls.has(place) {
			c.Take(column.fixed + c.Number(column.prefix))
		}
		cells[i], place = cell{true, nulls.has(place), c.Since(start)}, place+1
	}
}

// skipPartialMarks passes over what comes before a partial update's new image, and says which of its documents are differences.
func skipPartialMarks(c *wire.Fields, columns []column) {
	var documents int
	for _, column := range columns {
		if column.json {
			documents++
		}
	}
	if c.Packed() != 0 {
		c.Take(bitmapBytes(documents))
	}
}

// imageOf returns the image with those of some columns that are present. They must be in the table's order.
func imageOf(cells []cell, wanted []int) (present bitmap, image []byte, count int) {
	present, nulls := make(bitmap, bitmapBytes(len(cells))), make(bitmap, bitmapBytes(len(wanted)))
	for _, i := range wanted {
		if !cells[i].present {
			continue
		}
		if present.set(i); cells[i].null {
			nulls.set(count)
		}
		image, count = append(image, cells[i].value...), count+1
	}
	return present, append(nulls[:bitmapBytes(count)], image...), count
}
