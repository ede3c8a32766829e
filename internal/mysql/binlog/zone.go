package binlog

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
)

// findZone returns the time zone of a statement's event, or else "" and where among its session's values one belongs.
func findZone(body []byte) (zone string, at int) {
	at = statusAt
	for place, value := range sessionValues(body) {
		if value[0] == zoneCode {
			return string(value[2:]), place
		} else if value[0] > catalogCode {
			break
		}
		at = place + len(value)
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
func (t *Transaction) WithZone(zone string) *Transaction {
	return t.rebuild(func() rewriter {
		var given bool
		return func(kind Type, body []byte) []byte {
			if kind == query && !given {
				_, place := findZone(body)
				body, given = withValue(body, place, append([]byte{zoneCode, byte(len(zone))}, zone...)), true
			}
			return body
		}
	})
}

// ZonesIn returns those in which the statements of a binlog file have read the time. It stops at anything that it can't read.
func ZonesIn(file io.Reader) (zones []string) {
	in := bufio.NewReaderSize(file, 1<<20)
	for skip := MagicBytes; ; {
		if _, err := in.Discard(skip); err != nil {
			return zones
		}
		header, err := in.Peek(headerBytes)
		if err != nil {
			return zones
		}
		if skip = int(binary.LittleEndian.Uint32(header[lengthAt:])); skip < headerBytes {
			return zones
		}
		if Event(header).Type() != query {
			continue
		}
		if head, _ := in.Peek(min(skip, in.Size())); len(head) > headerBytes+statusAt {
			if zone, _ := findZone(head[headerBytes:]); zone != "" && !slices.Contains(zones, zone) {
				zones = append(zones, zone)
			}
		}
	}
}
