package restore

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/wal"
)

const (
	// fetchedDir holds the archive's files while they are read.
	fetchedDir = "fetched"
	readBytes  = 1 << 20
)

// archivedWAL reads the archive along a line of timelines. It keeps only the segments of the records at hand.
type archivedWAL struct {
	repo    pgbackrest.Repository
	descent descent
	files   wal.Files
	// at is the boundary up to which it has read, and next the first segment that it has not fetched.
	at, next wal.LSN
}

// openArchived returns a reader whose files have the segment of the boundary from.
func openArchived(ctx context.Context, repo pgbackrest.Repository, line descent, size wal.SegmentSize, from wal.LSN) (*archivedWAL, error) {
	a := &archivedWAL{repo: repo, descent: line, files: wal.Files{Dir: repo.Home.Path(fetchedDir), Size: size}, at: from, next: size.Floor(from)}
	if err := repo.Home.MakeData(fetchedDir); err != nil {
		return nil, err
	}
	return a, a.fetch(ctx)
}

// name returns that of the segment which begins at an address. A segment is archived under the timeline in which it ends.
func (a *archivedWAL) name(start wal.LSN) string {
	size := a.files.Size
	return wal.Files{Size: size, Timeline: a.descent.at(start + wal.LSN(size) - 1)}.Name(start)
}

// fetch adds the next segment to the files.
func (a *archivedWAL) fetch(ctx context.Context) error {
	start := a.next
	a.next += wal.LSN(a.files.Size)
	a.repo.Progress.Reach(0)
	return a.repo.Fetch(ctx, a.name(start), filepath.Join(fetchedDir, a.files.Name(start)))
}

// last names the segment that it tried to fetch last.
func (a *archivedWAL) last() string { return a.name(a.next - wal.LSN(a.files.Size)) }

// errGap means that the archive goes on beyond a segment that it lacks.
var errGap = errors.New("the archive has a gap")

// checkEnd is for a reader that has found a segment absent. It returns errGap if the archive has a later one of the same line,
// or has had one for a backup on a later timeline, below a bound.
func (a *archivedWAL) checkEnd(ctx context.Context, of pgbackrest.Contents, bound uint32) error {
	absent := a.last()
	names, err := a.repo.Segments(ctx, of, absent)
	if err != nil {
		return err
	}
	if slices.Contains(names, absent) {
		return fmt.Errorf("%s has only just been archived, so run this again", absent)
	}
	for _, name := range slices.Backward(names) {
		if _, start, _ := a.files.Size.ParseName(name); name == a.name(start) {
			return fmt.Errorf("%w: it lacks %s, and goes on up to %s", errGap, absent, name)
		}
	}
	for _, b := range of.Backups {
		if b.Timeline > a.descent.at(math.MaxUint64) && b.Timeline < bound {
			return fmt.Errorf("%w: it lacks the WAL of the backup %s, from %s on", errGap, b.Label, absent)
		}
	}
	return nil
}

// read returns the next whole records, up to a boundary at most. At the end of the archive it returns pgbackrest.ErrAbsent.
func (a *archivedWAL) read(ctx context.Context, until wal.LSN) ([]byte, error) {
	records, err := a.files.Records(a.at, min(until, a.next), readBytes)
	for ; errors.Is(err, wal.ErrInvalid); records, err = a.files.Records(a.at, min(until, a.next), readBytes) {
		if err := a.fetchRest(ctx, err); err != nil {
			return nil, err
		}
	}
	size := a.files.Size
	used := size.Floor(a.at)
	for a.at += wal.LSN(len(records)); used < size.Floor(a.at); used += wal.LSN(size) {
		_ = a.repo.Home.Remove(filepath.Join(fetchedDir, a.files.Name(used))) // the whole folder goes in the end
	}
	return records, err
}

// fetchRest gets more of a record that could not be read, unless the files have all of it, and so are damaged.
func (a *archivedWAL) fetchRest(ctx context.Context, unread error) error {
	head, err := a.files.Read(a.at, min(a.at+2*wal.PageSize, a.next))
	if err != nil {
		return err
	}
	if a.files.Size.Reach(head, a.at) <= a.next {
		return fmt.Errorf("the archive is damaged: %w", unread)
	}
	return a.fetch(ctx)
}

// readBackup reads the WAL that a backup needs, from its start on, and passes use the records with their first boundary.
func (a *archivedWAL) readBackup(ctx context.Context, b pgbackrest.Backup, use func(records []byte, at wal.LSN)) error {
	for clones := (&wal.Clones{At: b.Start}); a.at < b.Stop; {
		at := a.at
		records, err := a.read(ctx, b.Stop)
		if err != nil {
			return err
		} else if clones.Read(a.files.Size, records) != 0 {
			return errCloneSpoiled
		}
		use(records, at)
	}
	return nil
}

// CheckBackup fails unless the archive has the WAL that a backup needs, and that can be replayed on its files.
func CheckBackup(ctx context.Context, repo pgbackrest.Repository, size wal.SegmentSize, b pgbackrest.Backup) error {
	archived, err := openArchived(ctx, repo, descent{{Timeline: b.Timeline}}, size, b.Start)
	if err == nil {
		err = archived.readBackup(ctx, b, func([]byte, wal.LSN) {})
	}
	return errors.Join(err, repo.Home.RemoveAll(fetchedDir))
}
