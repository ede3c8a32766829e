package pgbackrest

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"cellmend/internal/postgres/stream"
	"cellmend/internal/postgres/wal"
)

// Backup is one that is whole, and whose WAL the archive had when it ended.
type Backup struct {
	Label string
	// Damaged says that it has pages whose checksums are wrong. Unchecked says that its taker has not called Approve.
	Full, Damaged, Unchecked bool
	// Began and Ended are rounded down to a second.
	Began, Ended time.Time
	// Its replay goes from Start to at least Stop, on Timeline.
	Timeline    uint32
	Start, Stop wal.LSN
	// Bytes is the size of the database, and StoredBytes what this backup added to the repository.
	Bytes, StoredBytes uint64
	Notes              map[string]string
}

// Sound reports whether the backup may be restored, and may count as one.
func (b Backup) Sound() bool { return !b.Damaged && !b.Unchecked }

// Contents is what a repository has of its present cluster.
type Contents struct {
	// System identifies that cluster. It is 0 until the repository has been created.
	System uint64
	// Former identifies the clusters that it had before, as it does after a major upgrade.
	Former []uint64
	// Backups are oldest first.
	Backups []Backup
	// archive is the folder of the cluster's WAL.
	archive string
	// fulls has the label of every full backup, even of one that Backups leaves out.
	fulls []string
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
		ErrorList    []string `json:"error-list"`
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
func (r Repository) List(ctx context.Context) (Contents, error) {
	said, err := r.info(ctx)
	if err != nil {
		return Contents{}, err
	}
	return said.contents()
}

func (r Repository) info(ctx context.Context, args ...string) (info, error) {
	var stanzas [1]info
	document, err := r.read(ctx, "info", append(args, "--output=json")...)
	if err != nil {
		return info{}, err
	}
	if err := json.Unmarshal(document, &stanzas); err != nil {
		return info{}, fmt.Errorf("reading what pgbackrest info printed: %w", err)
	}
	return stanzas[0], nil
}

// relationFile matches the path of a file of a table or an index.
var relationFile = regexp.MustCompile(`/\d+(_[a-z]+)?(\.\d+)?$`)

// BadFiles names the relations' files in which a backup found a wrong checksum. pgBackRest takes any file
// beside those for pages too, such as one that an extension keeps there.
func (r Repository) BadFiles(ctx context.Context, label string) ([]string, error) {
	said, err := r.info(ctx, "--set="+label)
	if err != nil {
		return nil, err
	}
	if len(said.Backup) != 1 || len(said.Backup[0].ErrorList) == 0 {
		return nil, fmt.Errorf("the errors of the backup %s can't be read", label)
	}
	return slices.DeleteFunc(said.Backup[0].ErrorList, func(name string) bool { return !relationFile.MatchString(name) }), nil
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
	for _, former := range i.DB[:len(i.DB)-1] {
		contents.Former = append(contents.Former, former.System)
	}
	for _, b := range i.Backup {
		if b.Type == "full" {
			contents.fulls = append(contents.fulls, b.Label)
		}
		start, badStart := wal.ParseLSN(b.LSN.Start)
		stop, badStop := wal.ParseLSN(b.LSN.Stop)
		if b.Database.ID != db.ID || badStart != nil || badStop != nil {
			continue // it is from before an upgrade, or of a stopped server
		}
		contents.Backups = append(contents.Backups, Backup{
			Label: b.Label, Full: b.Type == "full", Notes: b.Annotation,
			Damaged: b.Error && b.Annotation[checkNote] != checkPassed, Unchecked: b.Annotation[checkNote] == checkPending,
			Began: time.Unix(b.Timestamp.Start, 0), Ended: time.Unix(b.Timestamp.Stop, 0),
			Timeline: timelineOf(b.Archive.Start), Start: start, Stop: stop, Bytes: b.Info.Size, StoredBytes: b.Info.Repository.Delta,
		})
	}
	return contents, nil
}

// timelineOf returns the timeline that a name begins with, or 0.
func timelineOf(name string) uint32 {
	number, _ := strconv.ParseUint(name[:min(len(name), timelineDigits)], 16, 32)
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

// The name of a segment has its timeline, and then two halves of its address. The archive has a folder for each timeline and upper half.
const timelineDigits, folderDigits, segmentDigits = 8, 16, 24

// Segments returns the names of the archive's segments, in order, whose timeline and address are both no lower than those of a name.
func (r Repository) Segments(ctx context.Context, of Contents, from string) (names []string, err error) {
	reaches := func(name string) bool {
		return timelineOf(name) >= timelineOf(from) && name[timelineDigits:] >= from[timelineDigits:len(name)]
	}
	folders, err := r.read(ctx, "repo-ls", "--filter=^[0-9A-F]{16}$", r.inArchive(of, ""))
	if err != nil {
		return nil, err
	}
	for folder := range strings.FieldsSeq(string(folders)) {
		if len(folder) != folderDigits || !reaches(folder) {
			continue
		}
		files, err := r.read(ctx, "repo-ls", "--filter=^[0-9A-F]{24}-[0-9a-f]{40}([.][a-z0-9]+)?$", r.inArchive(of, folder))
		if err != nil {
			return nil, err
		}
		r.Progress.Reach(0)
		for file := range strings.FieldsSeq(string(files)) {
			if name, _, _ := strings.Cut(file, "-"); len(name) == segmentDigits && reaches(name) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names, nil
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
