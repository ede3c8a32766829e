// Package backupplan is what a group declares of its backups: the repository, the schedule and the retention.
//
// The fleet file's check and each replica both go by it. A plan reaches the replicas as ordinary declared settings, so it is tried,
// kept and enforced as they are. It holds no secret: those are in a file on each machine, which only pgBackRest reads.
package backupplan

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Setting carries a shard's plan to its replicas, as JSON.
const Setting = "cellmend.backup"

const (
	formatVersion = 1
	day           = 24 * time.Hour
	// maxAtOnce bounds per-host and processes, and maxKept the retention.
	maxAtOnce, maxKept = 64, 36500
)

// Plan is the key backup of a group in the fleet file. A field that is zero has its default.
type Plan struct {
	// Repository has pgBackRest's options for one, without the prefix repo1-.
	Repository map[string]string `json:"repository" yaml:"repository"`
	// Credentials names a file in pgBackRest's own format, on each machine. {shard} in it stands for the shard's name.
	Credentials string `json:"credentials,omitempty" yaml:"credentials,omitempty"`
	// Every is the time from one backup to the next, and FullEvery from one full backup to the next.
	Every     time.Duration `json:"every"      yaml:"every,omitempty"`
	FullEvery time.Duration `json:"full_every" yaml:"full-every,omitempty"`
	// Window is the time of day in which backups fall due, in UTC, as in 01:00-05:00.
	Window string `json:"window,omitempty" yaml:"window,omitempty"`
	// KeepDays is how far back a restore must be able to go. KeepFull counts the full backups to keep instead.
	KeepDays int `json:"keep_days,omitempty" yaml:"keep-days,omitempty"`
	KeepFull int `json:"keep_full,omitempty" yaml:"keep-full,omitempty"`
	// PerHost is how many backups run at once on a host, and Processes how many files each copies at once.
	PerHost   int `json:"per_host"  yaml:"per-host,omitempty"`
	Processes int `json:"processes" yaml:"processes,omitempty"`
	// Reseed has an empty replica recover the last backup, in place of copying a peer. That spares the peers, and a thin or
	// limited link. It is off since a near peer is quicker, and has no WAL to replay. See journal/restores.md.
	Reseed bool `json:"reseed,omitempty" yaml:"reseed,omitempty"`
}

// Shard is one shard's plan, with the defaults and its name filled in.
type Shard struct {
	Plan
	Version int    `json:"version"`
	Name    string `json:"shard"`
}

// openOptions are the options of a repository that are no secret, and secretOptions those that are.
const (
	openOptions = `path type cipher-type storage-ca-file storage-ca-path storage-host storage-port storage-upload-chunk-size
		s3-bucket s3-endpoint s3-region s3-key-type s3-kms-key-id s3-role s3-uri-style gcs-bucket gcs-endpoint gcs-key-type
		azure-container azure-endpoint azure-key-type azure-uri-style`
	secretOptions = "cipher-pass s3-key s3-key-secret s3-token s3-sse-customer-key gcs-key azure-account azure-key"
)

// plainWord matches what needs no quotes in a shell, and has no % for the server to expand.
var plainWord = regexp.MustCompile(`^[\w./:@+=,-]+$`)

// Check returns the first error, and the key that it is at.
func (p *Plan) Check() (key string, err error) {
	if key, err := p.checkRepository(); err != nil {
		return key, err
	}
	s := p.For("s0001")
	_, _, badWindow := parseWindow(p.Window)
	switch {
	case p.Credentials != "" && (!path.IsAbs(s.Credentials) || !plainWord.MatchString(s.Credentials)):
		return "credentials", errors.New("this must be a file's absolute path with no spaces, such as /etc/cellmend/backup/{shard}.conf")
	case s.Every < time.Second:
		return "every", errors.New("this must be a second or more, such as 24h")
	case s.FullEvery < s.Every:
		return "full-every", fmt.Errorf("this can't be shorter than every, which is %v", s.Every)
	case p.Window != "" && badWindow != nil:
		return "window", badWindow
	case p.Window != "" && s.Every%day != 0:
		return "window", errors.New("with a window, every must be a whole number of days, such as 24h")
	case p.KeepDays != 0 && p.KeepFull != 0:
		return "keep-full", errors.New("give keep-days or keep-full, not both")
	}
	for _, n := range []struct {
		key          string
		value, limit int
	}{
		{"keep-days", p.KeepDays, maxKept}, {"keep-full", p.KeepFull, maxKept},
		{"per-host", p.PerHost, maxAtOnce}, {"processes", p.Processes, maxAtOnce},
	} {
		if n.value < 0 || n.value > n.limit {
			return n.key, fmt.Errorf("this must be from 1 to %d", n.limit)
		}
	}
	return "", nil
}

func (p *Plan) checkRepository() (key string, err error) {
	open := strings.Fields(openOptions)
	for _, name := range slices.Sorted(maps.Keys(p.Repository)) {
		switch key := "repository." + name; {
		case slices.Contains(strings.Fields(secretOptions), name):
			return key, fmt.Errorf("the stores must hold no secret: put repo1-%s in a file on each machine, and name that in credentials", name)
		case !slices.Contains(open, name):
			return key, fmt.Errorf("%q is not an option of a repository, which has %s", name, strings.Join(open, ", "))
		case !plainWord.MatchString(p.Repository[name]):
			return key, errors.New("this may have only letters, digits and _./:@+=,- in it. Each shard gets a folder of its own under path")
		}
	}
	if !path.IsAbs(p.Repository["path"]) {
		return "repository", errors.New("a repository needs an absolute path, such as `path: /mnt/archive`")
	}
	if !slices.Contains([]string{"", "posix", "cifs", "s3", "gcs", "azure"}, p.Repository["type"]) {
		return "repository.type", errors.New("this must be posix, cifs, s3, gcs or azure")
	}
	if cipher := p.Repository["cipher-type"]; cipher != "" && cipher != "none" && p.Credentials == "" {
		return "repository.cipher-type", errors.New("this needs repo1-cipher-pass in a file on each machine, which credentials names")
	}
	return "", nil
}

// For returns a shard's plan. All that the shard stores is under one folder, so that credentials can be limited to it.
func (p *Plan) For(shard string) *Shard {
	s := &Shard{Plan: *p, Version: formatVersion, Name: shard}
	s.Repository = map[string]string{}
	maps.Copy(s.Repository, p.Repository)
	s.Repository["path"] = path.Join(p.Repository["path"], shard)
	s.Credentials = strings.ReplaceAll(p.Credentials, "{shard}", shard)
	s.Every, s.PerHost, s.Processes = cmp.Or(p.Every, day), cmp.Or(p.PerHost, 1), cmp.Or(p.Processes, 2)
	s.FullEvery = cmp.Or(p.FullEvery, max(7*day, s.Every))
	if p.KeepFull == 0 {
		s.KeepDays = cmp.Or(p.KeepDays, 14)
	}
	return s
}

// Options returns what every call of pgBackRest needs to reach the shard's repository.
func (s *Shard) Options() []string {
	options := []string{"--no-config", "--stanza=" + s.Name}
	if s.Credentials != "" {
		options[0] = "--config=" + s.Credentials
	}
	for _, name := range slices.Sorted(maps.Keys(s.Repository)) {
		options = append(options, "--repo1-"+name+"="+s.Repository[name])
	}
	return options
}

// InFolder reports whether the repository's path is one of the machine's own.
func (s *Shard) InFolder() bool {
	return slices.Contains([]string{"", "posix", "cifs"}, s.Repository["type"])
}

// RepositoryID is a short name for where the repository is.
func (s *Shard) RepositoryID() string {
	r := s.Repository
	return fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendln(nil, r["path"], r["s3-bucket"], r["gcs-bucket"], r["azure-container"])))
}

// Compression is the option for both the WAL and the backups.
const Compression = "--compress-type=zst"

// Settings returns the server's settings that the plan decides, by name.
func (s *Shard) Settings() map[string]string {
	encoded, _ := json.Marshal(s) // of plain fields
	// Each replica has its data at another path, but that is always the command's working directory.
	const here = "--pg1-path=/proc/self/cwd --lock-path=/proc/self/cwd --log-level-file=off"
	// The credentials file may set these. One would leave that directory, and the other would drop WAL and call it archived.
	const push = "--no-archive-async --reset-archive-push-queue-max archive-push %p"
	return map[string]string{
		Setting:           string(encoded),
		"archive_mode":    "on",
		"archive_library": "",
		"archive_command": fmt.Sprintf("pgbackrest %s %s %s %s", strings.Join(s.Options(), " "), Compression, here, push),
	}
}

// In returns the plan that is among some settings, each name=value, or nil if there is none.
func In(settings []string) (*Shard, error) {
	for _, setting := range slices.Backward(settings) {
		encoded, found := strings.CutPrefix(setting, Setting+"=")
		if !found {
			continue
		}
		s := new(Shard)
		if err := json.Unmarshal([]byte(encoded), s); err != nil {
			return nil, fmt.Errorf("%s: %w", Setting, err)
		}
		if s.Version != formatVersion || s.Every <= 0 || s.FullEvery <= 0 {
			return nil, fmt.Errorf("%s is not a plan of format version %d, which this build reads", Setting, formatVersion)
		}
		return s, nil
	}
	return nil, nil
}

// Needed is In, for work that can't do without a plan.
func Needed(settings []string) (*Shard, error) {
	plan, err := In(settings)
	if plan == nil && err == nil {
		err = errors.New("its group declares no backups: add the key backup to the fleet file, and run `cellmend apply`")
	}
	return plan, err
}
