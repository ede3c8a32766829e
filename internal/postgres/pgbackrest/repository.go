package pgbackrest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"cellmend/internal/backupplan"
	"cellmend/internal/postgres/server"
)

// Program is looked for on the PATH.
const Program = "pgbackrest"

// maxComplaint bounds what is quoted of an error, in bytes.
const maxComplaint = 600

// Repository is a shard's, as one replica reaches it.
type Repository struct {
	Home *server.Home
	Plan *backupplan.Shard
	// Data is the name in Home of the data directory that is backed up, or restored into.
	Data string
	// Progress is told how far each copy has got.
	Progress *Progress
}

// ErrAbsent means that the archive has no such file.
var ErrAbsent = errors.New("the archive lacks it")

// percentDone is in the line that pgBackRest logs for each file.
var percentDone = regexp.MustCompile(`, (\d+)(?:\.\d+)?%\)`)

func (r Repository) options() []string {
	return append(r.Plan.Options(), "--log-level-file=off", "--no-log-timestamp")
}

// onData are the options of a command that works on the data. The locks are the home's own, since one machine may have two of a shard's replicas.
func (r Repository) onData() []string {
	return []string{"--pg1-path=" + r.Home.Arg(r.Data), r.lockOption()}
}

func (r Repository) lockOption() string { return "--lock-path=" + r.Home.Arg("run") }

func (r Repository) onServer() []string {
	return append(r.onData(), "--pg1-socket-path="+server.SocketDir, "--pg1-user="+server.GuardRole)
}

func (r Repository) copying() []string {
	return []string{"--log-level-console=detail", fmt.Sprint("--process-max=", r.Plan.Processes)}
}

// leaveChecksums has pgBackRest only note a wrong page checksum. From 2.60 on it would refuse to restore such a backup, or to expire older
// ones, even if the file is an extension's and has no pages. BadFiles tells those apart, and only a Sound backup is ever restored.
// It is a variable because earlier releases pass over one that they do not know, but fail on an unknown argument.
// They do print a warning, so a command whose output is read must not get it.
const leaveChecksums = "PGBACKREST_CHECKSUM_PAGE_ERROR=n"

// do runs a command, and follows its progress.
func (r Repository) do(ctx context.Context, command string, env []string, args ...[]string) error {
	return r.run(ctx, command, append(env, leaveChecksums), slices.Concat(args...), func(line string) {
		if match := percentDone.FindStringSubmatch(line); match != nil {
			percent, _ := strconv.Atoi(match[1]) // digits
			r.Progress.Reach(percent)
		}
	})
}

// read runs a command, and returns what it printed.
func (r Repository) read(ctx context.Context, command string, args ...string) (printed []byte, err error) {
	quiet := []string{"--log-level-console=off", "--log-level-stderr=error"}
	err = r.run(ctx, command, nil, append(quiet, args...), func(line string) { printed = fmt.Appendln(printed, line) })
	return printed, err
}

func (r Repository) run(ctx context.Context, command string, env, args []string, use func(line string)) error {
	var complaint string
	err := r.Home.RunTool(ctx, server.Tool{
		Program: Program, Args: slices.Concat(r.options(), []string{command}, args), Env: env,
		Line: func(line string) {
			// Only an error's first line is kept. The rest may list the headers of a request, and viewers see the error.
			if _, said, failed := strings.Cut(line, "ERROR: "); failed && complaint == "" {
				complaint = said
			}
			use(line)
		},
	})
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, exec.ErrNotFound):
		return errors.New("pgBackRest is not installed on this machine, or is not on its host's PATH")
	case complaint != "":
		return fmt.Errorf("pgbackrest %s: %s", command, quote(complaint))
	}
	return fmt.Errorf("pgbackrest %s: %w", command, err)
}

// configLine is where pgBackRest quotes a line of its configuration that it can't parse. That may be a key.
var configLine = regexp.MustCompile(`(at line \d+): .*`)

// quote gives what may be shown of an error of pgBackRest's.
func quote(complaint string) string {
	first, _, _ := strings.Cut(complaint, "\n")
	first = configLine.ReplaceAllString(first, "$1 of the credentials file")
	return strings.ToValidUTF8(first[:min(len(first), maxComplaint)], "?")
}

// Create readies the repository for the running primary's cluster. It fails if the repository is another cluster's.
func (r Repository) Create(ctx context.Context) error {
	r.Home.MakeRepository(r.Plan)
	return r.do(ctx, "stanza-create", r.Home.GuardEnv(r.Data), r.onServer())
}

// Upgrade has the repository go on with the running primary's cluster, in place of its last one, whose backups stay until they expire.
func (r Repository) Upgrade(ctx context.Context) error {
	return r.do(ctx, "stanza-upgrade", r.Home.GuardEnv(r.Data), r.onServer())
}

// A backup's checkNote says whether it has been approved. One without the note, as one that was taken by hand, needs no approval.
const checkNote, checkPending, checkPassed = "cellmend-check-1", "pending", "passed"

// ErrNeedsFull means that no incremental backup can follow, as pgBackRest 2.45 has it once the newest full one has been deleted.
var ErrNeedsFull = errors.New("the next backup must be a full one")

// Backup takes one of the running primary, and returns once the archive has the WAL that it needs. No note may have a colon.
// The backup is not Sound until it is approved.
func (r Repository) Backup(ctx context.Context, full bool, notes map[string]string) error {
	// A backup is never resumed, since a deposed primary may still be writing to the last one's folder. Files are compared
	// by their contents, since the last backup may be of another replica, whose sizes and times say nothing of this one's.
	how := []string{"--type=incr", "--no-resume", "--delta", "--start-fast", "--no-expire-auto", "--archive-check", "--repo1-bundle", backupplan.Compression}
	if full {
		how[0] = "--type=full"
	}
	annotations := []string{checkNote + "=" + checkPending}
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		annotations = append(annotations, name+"="+notes[name])
	}
	env := append(r.Home.GuardEnv(r.Data), "PGBACKREST_ANNOTATION="+strings.Join(annotations, ":")) // out of the list of processes
	err := r.do(ctx, "backup", env, r.onServer(), r.copying(), retention(everyFull), how)
	if err != nil && !full && strings.Contains(err.Error(), "is not later than latest backup label") {
		return fmt.Errorf("%w: %w", ErrNeedsFull, err)
	}
	return err
}

// Approve notes that the files of a backup have been found sound.
func (r Repository) Approve(ctx context.Context, label string) error {
	return r.do(ctx, "annotate", nil, []string{"--set=" + label, "--annotation=" + checkNote + "=" + checkPassed, r.lockOption()})
}

// everyFull is the most full backups that pgBackRest can be told to keep.
const everyFull = 9999999

// retention keeps so many full backups and all that came after them, whatever the credentials file says.
func retention(fulls int) []string {
	return []string{
		fmt.Sprint("--repo1-retention-full=", fulls), "--repo1-retention-full-type=count",
		"--reset-repo1-retention-diff", "--reset-repo1-retention-archive", "--reset-repo1-retention-archive-type",
	}
}

// Expire deletes the backups and the WAL from before a full backup, and what unfinished backups have left. With no label it deletes only the last.
func (r Repository) Expire(ctx context.Context, of Contents, oldestKept string) error {
	fulls := everyFull
	if i := slices.Index(of.fulls, oldestKept); i >= 0 {
		fulls = len(of.fulls) - i
	}
	return r.do(ctx, "expire", nil, retention(fulls), []string{r.lockOption()})
}

// Delete deletes one backup, and the incremental ones that build on it.
func (r Repository) Delete(ctx context.Context, label string) error {
	return r.do(ctx, "expire", nil, retention(everyFull), []string{"--set=" + label, r.lockOption()})
}

// Restore puts a backup's files in the empty data directory, and syncs them.
func (r Repository) Restore(ctx context.Context, label string) error {
	// It empties a spool first. The machine's own belongs to another user, and perhaps to another cluster.
	return r.do(ctx, "restore", nil, r.onData(), r.copying(), []string{"--set=" + label, "--type=none", "--spool-path=" + r.Home.Arg("run")})
}

// Fetch copies a file of the archive to a name in the home, or returns ErrAbsent.
func (r Repository) Fetch(ctx context.Context, file, to string) error {
	err := r.do(ctx, "archive-get", nil, r.onData(), []string{"--no-archive-async", file, r.Home.Arg(to)})
	if exit, ended := errors.AsType[*exec.ExitError](err); ended && exit.ExitCode() == 1 {
		return fmt.Errorf("%s: %w", file, ErrAbsent)
	}
	return err
}

// RestoreCommand is a server's way to Fetch. A failure ends the server. It would otherwise take the file for absent, and
// turn to an earlier timeline's segment, which may go on into a history that the shard has left.
func (r Repository) RestoreCommand() string {
	here := []string{"--pg1-path=/proc/self/cwd", "--lock-path=/proc/self/cwd", "--no-archive-async", "archive-get", "%f", "%p"}
	return strings.Join(slices.Concat([]string{Program}, r.options(), here), " ") + " || exit $(( $? == 1 ? 1 : 126 ))"
}
