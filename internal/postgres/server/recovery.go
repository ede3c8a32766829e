package server

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"

	"cellmend/internal/postgres/wal"
)

const labelFile = "backup_label"

// Start is where the recovery of a stopped server's data begins, and how far it must go.
type Start struct {
	// Checkpoint is where the record begins that names Redo and Timeline. Timeline is 0 if it is not known.
	Checkpoint, Redo wal.LSN
	Timeline         uint32
	// Reached is the minimum recovery point, on ReachedTimeline, or 0.
	Reached         wal.LSN
	ReachedTimeline uint32
	// Copied says that no server has started on the data since it was copied or rewound.
	Copied bool
	// InBackup says that one has, and has not replayed as far as the copy's end.
	InBackup bool
	// OldestTransaction and NextTransaction are as in the checkpoint that the control file has.
	OldestTransaction, NextTransaction uint32
}

// ReadStart reads the control file of data, and the backup label if there is one, since the server then starts from that.
func (l *Launcher) ReadStart(ctx context.Context, data string) (start Start, err error) {
	field, err := l.controlFields(ctx, data)
	if err == nil {
		err = checkLayout(field)
	}
	if err != nil {
		return start, err
	}
	checkpoint, redo, timeline := field["Latest checkpoint location"], field["Latest checkpoint's REDO location"], field["Latest checkpoint's TimeLineID"]
	if content, err := l.ReadFile(filepath.Join(data, labelFile)); err == nil {
		label := fields(string(content))
		start.Copied = true
		checkpoint, redo, timeline = label["CHECKPOINT LOCATION"], label["START WAL LOCATION"], label["START TIMELINE"]
	} else if !errors.Is(err, fs.ErrNotExist) {
		return start, err
	}
	address := func(text string) wal.LSN {
		at, malformed := wal.ParseLSN(text)
		err = errors.Join(err, malformed)
		return at
	}
	number := func(text string) uint32 {
		n, malformed := strconv.ParseUint(text, 10, 32)
		err = errors.Join(err, malformed)
		return uint32(n)
	}
	start.Checkpoint, start.Redo, start.Reached = address(checkpoint), address(redo), address(field["Minimum recovery ending location"])
	start.InBackup = address(field["Backup start location"]) != 0
	start.ReachedTimeline = number(field["Min recovery ending loc's timeline"])
	_, next, _ := strings.Cut(field["Latest checkpoint's NextXID"], ":") // without its epoch
	start.OldestTransaction, start.NextTransaction = number(field["Latest checkpoint's oldestXID"]), number(next)
	if timeline != "" { // pg_rewind's label names none
		start.Timeline = number(timeline)
	}
	return start, err
}
