package journal

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"cellmend/internal/disk"
)

// A message is a kind and then a record. A journal's file is a run of batches of records. Numbers are little-endian.
//
//	batch   journal (8) | generation (8) | checksum (4) | version (1) | sealed (1) | length (4) | records
//	record  stream (8) | file (8) | offset (8) | length (4) | fresh (1) | name's length (1) | replica's name | data
//
// The checksum covers the rest of the batch, and its offset.
const (
	version      = 1
	markLength   = 16
	batchHeader  = markLength + 10
	recordHeader = 30
	// MaxMessage is the length of the longest message.
	MaxMessage = 1 + recordHeader + 255 + MaxPiece
)

// The kinds of message. One of an unknown kind closes its connection, so a later version must use new ones.
const (
	// A replica asks to attach, and is given the journal's id, as the stream of a record.
	kindAttach = 'A'
	// An append is answered, with no record, once it is durable.
	kindAppend = 'W'
	// A checkpoint has no answer.
	kindCheckpoint = 'C'
	// A replica asks to recover a stream, with the journal's id as the file, and is given its piece.
	kindRecover = 'R'
)

// record is part of a replica's stream.
type record struct {
	replica []byte
	stream  uint64
	// fresh says that all the stream's earlier bytes are no longer needed.
	fresh bool
	Piece
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func (r *record) appendTo(b []byte) []byte {
	le := binary.LittleEndian
	b = le.AppendUint64(le.AppendUint64(le.AppendUint64(b, r.stream), r.File), uint64(r.Offset))
	b = append(le.AppendUint32(b, uint32(len(r.Data))), flag(r.fresh), byte(len(r.replica)))
	return append(append(b, r.replica...), r.Data...)
}

// read takes a record from the front of some bytes, which it goes on pointing into.
func (r *record) read(b []byte) (rest []byte, ok bool) {
	if len(b) < recordHeader {
		return nil, false
	}
	le, named := binary.LittleEndian, recordHeader+int(b[29])
	end := int64(named) + int64(le.Uint32(b[24:]))
	if end > int64(len(b)) {
		return nil, false
	}
	*r = record{b[recordHeader:named], le.Uint64(b), b[28] != 0, Piece{le.Uint64(b[8:]), int64(le.Uint64(b[16:])), b[named:end]}}
	return b[end:], r.Offset >= 0
}

// generation is one use of one of a journal's two files. Each batch begins with it.
type generation struct{ journal, number uint64 }

func (g generation) mark() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, g.journal), g.number)
}

func checksum(batch []byte, offset int64) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(batch[:markLength])^uint32(offset), crc32.IEEETable, batch[markLength+4:])
}

// beginBatch leaves room for a header, after which the caller appends records.
func beginBatch(buf []byte) []byte { return append(buf[:0], make([]byte, batchHeader)...) }

// finish fills in a batch's header.
func (g generation) finish(batch []byte, offset int64, sealed bool) {
	le := binary.LittleEndian
	le.PutUint64(batch, g.journal)
	le.PutUint64(batch[8:], g.number)
	batch[markLength+4], batch[markLength+5] = version, flag(sealed)
	le.PutUint32(batch[markLength+6:], uint32(len(batch)-batchHeader))
	le.PutUint32(batch[markLength:], checksum(batch, offset))
}

func corrupt(format string, args ...any) error {
	return fmt.Errorf("%w: %s", disk.ErrCorrupt, fmt.Sprintf(format, args...))
}

// scanned is the sound batches at the start of a file.
type scanned struct {
	generation
	content []byte
	// batches has the records of each, and end is the offset after the last. It is zero if there is none.
	batches [][]byte
	end     int64
	sealed  bool
}

func scan(content []byte) (s scanned, err error) {
	s.content = content
	for le := binary.LittleEndian; !s.sealed && int64(len(content))-s.end >= batchHeader; {
		rest := content[s.end:]
		g, length := generation{le.Uint64(rest), le.Uint64(rest[8:])}, batchHeader+int64(le.Uint32(rest[markLength+6:]))
		if s.end > 0 && g != s.generation || length > int64(len(rest)) || le.Uint32(rest[markLength:]) != checksum(rest[:length], s.end) {
			break
		}
		if found := rest[markLength+4]; found != version {
			return s, fmt.Errorf("format version %d is unknown: this build reads version %d", found, version)
		}
		s.generation, s.sealed = g, rest[markLength+5] != 0
		s.batches, s.end = append(s.batches, rest[batchHeader:length]), s.end+length
	}
	return s, nil
}

// begunAfter reports whether a batch of a generation begins anywhere after an offset. A batch is begun only
// once the one before is durable, so that shows the one at the offset to be damaged, and not torn.
// No client knows the journal's id, so no value can pass for a batch.
func (s *scanned) begunAfter(offset int64, g generation) bool {
	return offset < int64(len(s.content)) && bytes.Contains(s.content[offset+1:], g.mark())
}
