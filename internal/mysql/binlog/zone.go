package binlog

import (
	"encoding/binary"
	"slices"

	"cellmend/internal/mysql/wire"
)

const zoneCode = 5

// findZone returns the time zone of a statement's event, or else "" and where among its session's values one belongs.
func findZone(body []byte) (zone string, at int) {
	const flags, mode, increment, charset, catalog = 0, 1, 3, 4, 6
	for at = statusAt; at+1 < statusEnd(body); {
		switch body[at] {
		case flags, increment:
			at += 1 + 4
		case mode:
			at += 1 + 8
		case charset:
			at += 1 + 6
		case catalog:
			at += 2 + int(body[at+1])
		case zoneCode:
			return string(body[at+2 : min(len(body), at+2+int(body[at+1]))]), at
		default:
			return "", at
		}
	}
	return "", at
}

// Session returns the id of the one that ran the transaction, and its time zone if the transaction's first event has that.
func (c Contents) Session() (thread uint32, zone string) {
	for header, body := range c {
		if header.Type() == query && len(body) > statusAt {
			zone, _ = findZone(body)
			return binary.LittleEndian.Uint32(body), zone
		}
	}
	return 0, ""
}

// WithZone returns a transaction that had no time zone as it would be with one, and uncompressed.
// An applier computes generated columns and checks in that zone, or else in the last that it was given.
func WithZone(transaction []byte, contents Contents, zone string) []byte {
	const longNumber = 0xfe
	first, _ := First(transaction) // It has been read before.
	at := headerBytes + bytesAt(first.body())
	// The length of the whole is in its first event, so that gets room for any.
	zoned := slices.Concat(first[:at], []byte{longNumber, 8: 0}, first[at+wire.NumberBytes(first[at]):])
	firstBytes, given := len(zoned), false
	zoned = slices.Grow(zoned, len(transaction)+len(zone))
	for header, body := range contents {
		if header.Type() == Begin {
			continue
		}
		if header.Type() == query && !given {
			_, place := findZone(body)
			body, given = slices.Concat(body[:place], []byte{zoneCode, byte(len(zone))}, []byte(zone), body[place:]), true
			binary.LittleEndian.PutUint16(body[statusLengthAt:], uint16(statusEnd(body)-statusAt+2+len(zone)))
		}
		start := len(zoned)
		zoned = append(append(append(zoned, header...), body...), 0, 0, 0, 0)
		zoned[start:].seal()
	}
	if len(zoned) > MaxTransaction {
		return transaction
	}
	binary.LittleEndian.PutUint64(zoned[at+1:], uint64(len(zoned)))
	zoned[:firstBytes].seal()
	return zoned
}
