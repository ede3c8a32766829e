package simdb

import "cellmend/internal/disk"

// fingerprint is the header of the last frame written to a file. A file that has
// been deleted or swapped for an older one no longer has it.
type fingerprint struct {
	offset int64
	header [frameHeader]byte
}

func fingerprintOf(offset int64, frame []byte) fingerprint {
	return fingerprint{offset, [frameHeader]byte(frame)}
}

// fileCheck notices that a file is no longer the one that was written. A log is not in the page cache,
// so reading it costs the disk a request. It is read only when its stamp has changed in a way that this replica's own appends do not explain.
type fileCheck struct {
	// read is the file's stamp when it was last read, and previous its fingerprint at the last check.
	read     disk.Stamp
	previous fingerprint
}

func (c *fileCheck) run(fsys disk.FS, path string, want fingerprint) error {
	stamp, err := fsys.Stamp(path)
	growing := want != c.previous && stamp.File == c.read.File && stamp.Size > want.offset
	if c.previous = want; err != nil || growing || stamp == c.read {
		return err
	}
	header, err := readAt(fsys, path, want.offset, frameHeader)
	if err == nil && string(header) != string(want.header[:]) {
		err = corrupt("%s is not the file that was written", path)
	}
	if err == nil {
		c.read = stamp
	}
	return err
}
