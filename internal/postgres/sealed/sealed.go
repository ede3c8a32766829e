// Package sealed is the format of the engine's small files: a version, a checksum of the rest, and JSON.
package sealed

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
)

// Every file has FirstVersion but a ledger that lists a kept era. That has KeptVersion, since a reader of the first would misread it.
// A ledger that lists a restore has RestoredVersion, since an earlier reader would use timelines that the old history has.
const (
	FirstVersion    = 1
	KeptVersion     = 2
	RestoredVersion = 3
)

// ErrDamaged means that a file is not as it was written.
var ErrDamaged = errors.New("the checksum is wrong")

// Encode returns the content of a file that holds a value of plain fields.
func Encode(value any) []byte { return EncodeAs(FirstVersion, value) }

// EncodeAs is Encode with a chosen version.
func EncodeAs(version byte, value any) []byte {
	body, _ := json.Marshal(value) // plain fields can't fail
	header := binary.BigEndian.AppendUint32([]byte{version}, crc32.ChecksumIEEE(append([]byte{version}, body...)))
	return append(header, body...)
}

// Decode undoes Encode. Its errors name the file as what.
func Decode(what string, content []byte, value any) error {
	const header = 5
	if len(content) < header || binary.BigEndian.Uint32(content[1:]) != crc32.ChecksumIEEE(slices.Concat(content[:1], content[header:])) {
		return fmt.Errorf("%s: %w", what, ErrDamaged)
	}
	if err := CheckVersion(what, content[0]); err != nil {
		return err
	}
	return json.Unmarshal(content[header:], value)
}

// CheckVersion refuses one that this build can't read. Its error names the content as what.
func CheckVersion(what string, version byte) error {
	if version < FirstVersion || version > RestoredVersion {
		return fmt.Errorf("%s has format version %d: this build reads versions %d to %d", what, version, FirstVersion, RestoredVersion)
	}
	return nil
}
