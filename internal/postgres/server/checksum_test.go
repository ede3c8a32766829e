package server

import (
	"crypto/rand"
	"encoding/binary"
	"testing"

	"cellmend/internal/postgres/wal"
)

func TestOnlyAnIndexMayEmptyAPageWithoutLoggingThat(t *testing.T) {
	const stamp, ofTable, ofIndex = wal.Stamp(800), PageSize, PageSize - 8
	for _, c := range []struct {
		lsn     uint32
		special uint16
		want    bool
	}{{808, ofTable, true}, {800, ofTable, false}, {0, ofTable, false}, {0, ofIndex, true}, {8, ofIndex, false}, {0, 0, false}} {
		page := make([]byte, PageSize)
		binary.LittleEndian.PutUint32(page[4:], c.lsn)
		binary.LittleEndian.PutUint16(page[specialAt:], c.special)
		binary.LittleEndian.PutUint16(page[lowerAt:], 24)
		if HasChange(page, stamp) != c.want {
			t.Errorf("it is wrong about %+v", c)
		}
		if binary.LittleEndian.PutUint16(page[lowerAt:], 28); c.lsn == 0 && HasChange(page, stamp) {
			t.Errorf("it accepts %+v with an item", c)
		}
	}
}

func TestRowsAreMixedAlikeOnEveryProcessor(t *testing.T) {
	page := make([]byte, PageSize+1)
	rand.Read(page)
	var plain, native [32]uint32
	mix(&plain, page[1:])
	if mixRows(&native, page[1:]); native != plain {
		t.Errorf("the sums are %x, and not %x", native, plain)
	}
}
