package copying

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"errors"
	"slices"
	"sort"

	"cellmend/internal/engine"
)

const (
	// blockBytes is a database's page, or half of one, so that a changed page costs little more than itself.
	blockBytes = 8 << 10
	// longestRun is the most blocks that one request asks for.
	longestRun = 64
	hashBytes  = 16
	keyBytes   = 16
)

// The kinds of block in an answer.
const (
	sentBlock byte = iota
	sameBlock
	zeroBlock
)

// run is the blocks from first up to end.
type run struct{ first, end uint64 }

func (r run) blocks() int { return int(r.end - r.first) }

// placed is a file with the blocks that it takes up.
type placed struct {
	engine.CopyFile
	run
}

// layout is the part of a copy's list that is still needed.
type layout struct {
	files []placed
	// end is the number of blocks that have been listed.
	end uint64
}

func (l *layout) add(file engine.CopyFile) {
	if blocks := uint64(file.Size+blockBytes-1) / blockBytes; blocks > 0 {
		l.files, l.end = append(l.files, placed{file, run{l.end, l.end + blocks}}), l.end+blocks
	}
}

// find returns the index of the first file that ends after a block.
func (l *layout) find(block uint64) int {
	return sort.Search(len(l.files), func(i int) bool { return l.files[i].end > block })
}

// forget drops the files that end at or before a block.
func (l *layout) forget(block uint64) { l.files = slices.Delete(l.files, 0, l.find(block)) }

func (l *layout) holds(r run) bool {
	return len(l.files) > 0 && l.files[0].first <= r.first && r.first < r.end && r.end <= l.end
}

// extent is the part of a run that lies in one file.
type extent struct {
	file   engine.CopyFile
	offset int64
	// data is its place in the run's buffer, and padding the rest of its last block.
	data, padding []byte
}

// extents divides the buffer of a run that the layout holds.
func (l *layout) extents(r run, buffer []byte) (all []extent) {
	for i := l.find(r.first); r.first < r.end; i++ {
		file := l.files[i]
		offset, length := int64(r.first-file.first)*blockBytes, int64(min(file.end, r.end)-r.first)*blockBytes
		used := min(length, file.Size-offset)
		all = append(all, extent{file.CopyFile, offset, buffer[:used], buffer[used:length]})
		r.first, buffer = file.end, buffer[length:]
	}
	return all
}

// hasher computes GMAC under one copy's key. It is safe for concurrent use.
//
// Clients choose what is in a database's pages, so a plain checksum could be made to match. Under a key that they never
// see, two different blocks match with a chance below 2^-118, and processors compute this several times as fast as SHA-256.
type hasher struct {
	gcm cipher.AEAD
	// The nonce can stay the same, since a hash is shown only to the other holder of the key.
	nonce []byte
}

func newHasher(key []byte) (hasher, error) {
	block, err := aes.NewCipher(key)
	if err != nil {
		return hasher{}, err
	}
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return hasher{}, err
	}
	return hasher{gcm, make([]byte, gcm.NonceSize())}, nil
}

func (h hasher) appendHash(to, data []byte) []byte { return h.gcm.Seal(to, h.nonce, nil, data) }

// hashBlocks returns the hashes of all the blocks in a buffer.
func (h hasher) hashBlocks(buffer []byte) []byte {
	hashes := make([]byte, 0, len(buffer)/blockBytes*hashBytes)
	for block := range slices.Chunk(buffer, blockBytes) {
		hashes = h.appendHash(hashes, block)
	}
	return hashes
}

// classify gives each block its kind, for an asker that has sent those hashes or none.
func (h hasher) classify(buffer, theirs []byte) (kinds []byte) {
	own := make([]byte, 0, hashBytes)
	for block := range slices.Chunk(buffer, blockBytes) {
		kind := sentBlock
		if len(theirs) > 0 && bytes.Equal(h.appendHash(own, block), theirs[len(kinds)*hashBytes:][:hashBytes]) {
			kind = sameBlock
		} else if allZeros(block) {
			kind = zeroBlock
		}
		kinds = append(kinds, kind)
	}
	return kinds
}

func allZeros(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}

func count(kinds []byte, kind byte) int { return bytes.Count(kinds, []byte{kind}) }

// gather returns the blocks that must be sent. It leaves the buffer as it is, and uses the spare one if it has to.
func gather(buffer, kinds, spare []byte) []byte {
	if count(kinds, sentBlock) == len(kinds) {
		return buffer[:len(kinds)*blockBytes]
	}
	sent := spare[:0]
	for i, kind := range kinds {
		if kind == sentBlock {
			sent = append(sent, buffer[i*blockBytes:][:blockBytes]...)
		}
	}
	return sent
}

// scatter is the reverse of gather, into a buffer that has the receiver's own blocks.
func scatter(buffer, kinds, sent []byte) error {
	if len(kinds) == 0 || len(kinds)*blockBytes > len(buffer) || len(sent) != count(kinds, sentBlock)*blockBytes {
		return errors.New("its answer has the wrong length")
	}
	for i, kind := range kinds {
		switch block := buffer[i*blockBytes:][:blockBytes]; kind {
		case sentBlock:
			sent = sent[copy(block, sent):]
		case zeroBlock:
			clear(block)
		}
	}
	return nil
}

// buffers are the idle ones of one copy.
type buffers [][]byte

func (b *buffers) take() []byte {
	last := len(*b) - 1
	if last < 0 {
		return nil
	}
	buffer := (*b)[last]
	*b = (*b)[:last]
	return buffer
}

// takeFor returns one as long as a run.
func (b *buffers) takeFor(r run) []byte {
	size := r.blocks() * blockBytes
	return slices.Grow(b.take(), size)[:size]
}

func (b *buffers) give(used ...[]byte) {
	for _, buffer := range used {
		if cap(buffer) > 0 {
			*b = append(*b, buffer[:0])
		}
	}
}
