package pgbackrest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"time"

	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

// Backup is one that is whole, and whose WAL the archive had when it ended.
type Backup struct {
	Label string
	// Damaged says that it has pages whose checksums are wrong.
	Full, Damaged bool
	// Began and Ended are rounded down to a second.
	Began, Ended time.Time
	// Its replay goes from Start to at least Stop, on Timeline.
	Timeline    uint32
	Start, Stop wal.LSN
	// Bytes is the size of the database, and StoredBytes what this backup added to the repository.
	Bytes, StoredBytes uint64
	Notes              map[string]string
}

// Contents is what a repository has of its present cluster.
type Contents struct {
	// System identifies that cluster. It is 0 until the repository has been created.
	System uint64
	// Backups are oldest first.
	Backups []Backup
	// archive is the folder of the cluster's WAL.
	archive string
}

// info is the output of the command of that name.
type info struct {
	DB []struct {
		ID      int
		System  uint64 `json:"system-id"`
		Version string
	}
	Repo []struct {
		Status struct {
			Code    int
			Message string
		}
	}
	Backup []struct {
		Label, Type  string
		Error        bool
		Annotation   map[string]string
		Database     struct{ ID int }
		Archive, LSN struct{ Start, Stop string }
		Timestamp    struct{ Start, Stop int64 }
		Info         struct {
			Size       uint64
			Repository struct{ Delta uint64 }
		}
	}
}

// unreadable is the status of a repository that gave an error, which is no failure of the command.
const unreadable = 99

// List reads the repository's contents.
func (r Repository) List(ctx context.Context) (contents Contents, err error) {
	document, err := r.read(ctx, "info", "--output=json")
	if err != nil {
		return contents, err
	}
	var stanzas [1]info
	if err := json.Unmarshal(document, &stanzas); err != nil {
		return contents, fmt.Errorf("reading what pgbackrest info printed: %w", err)
	}
	return stanzas[0].contents()
}

func (i info) contents() (contents Contents, err error) {
	for _, repo := range i.Repo {
		if repo.Status.Code == unreadable {
			return contents, fmt.Errorf("the repository can't be read: %s", quote(repo.Status.Message))
		}
	}
	if len(i.DB) == 0 {
		return contents, nil
	}
	db := i.DB[len(i.DB)-1]
	contents.System, contents.archive = db.System, fmt.Sprintf("%s-%d", db.Version, db.ID)
	for _, b := range i.Backup {
		start, badStart := wal.ParseLSN(b.LSN.Start)
		stop, badStop := wal.ParseLSN(b.LSN.Stop)
		if b.Database.ID != db.ID || badStart != nil || badStop != nil {
			continue // it is from before an upgrade, or of a stopped server
		}
		contents.Backups = append(contents.Backups, Backup{
			Label: b.Label, Full: b.Type == "full", Damaged: b.Error, Notes: b.Annotation,
			Began: time.Unix(b.Timestamp.Start, 0), Ended: time.Unix(b.Timestamp.Stop, 0),
			Timeline: timelineOf(b.Archive.Start), Start: start, Stop: stop, Bytes: b.Info.Size, StoredBytes: b.Info.Repository.Delta,
		})
	}
	return contents, nil
}

// timelineOf returns the timeline that a name begins with, or 0.
func timelineOf(name string) uint32 {
	number, _ := strconv.ParseUint(name[:min(len(name), 8)], 16, 32)
	return uint32(number)
}

// Timelines returns those of which the archive has WAL, and those of which it has any file, both in order.
func (r Repository) Timelines(ctx context.Context, of Contents) (withWAL, all []uint32, err error) {
	document, err := r.read(ctx, "repo-ls", "--output=json", r.inArchive(of, ""))
	if err != nil {
		return nil, nil, err
	}
	var entries map[string]struct{ Type string }
	if err := json.Unmarshal(document, &entries); err != nil {
		return nil, nil, fmt.Errorf("reading what pgbackrest repo-ls printed: %w", err)
	}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		timeline := timelineOf(name)
		if timeline == 0 {
			continue
		}
		if all = append(all, timeline); entries[name].Type == "path" {
			withWAL = append(withWAL, timeline)
		}
	}
	return slices.Compact(withWAL), slices.Compact(all), nil
}

func (r Repository) inArchive(of Contents, name string) string {
	return path.Join("archive", r.Plan.Name, of.archive, name)
}

// History returns a timeline's history file. Unlike Fetch, it needs no data directory.
func (r Repository) History(ctx context.Context, of Contents, timeline uint32) (string, error) {
	if timeline == 1 {
		return "", nil
	}
	text, err := r.read(ctx, "repo-get", r.inArchive(of, stream.HistoryName(timeline)))
	return string(text), err
}
