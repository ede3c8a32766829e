package upgrade

import (
	"context"
	"errors"
	"fmt"

	"cellmend/internal/postgres/archive"
	"cellmend/internal/postgres/wal"
)

// Nobody archives the old log once the shard has a new one. So the primary's own archiver finishes that before the fence, while the
// clients are held. The hold is only a courtesy, and does not stop the server's own workers. What makes it sure is the second look,
// behind the fence: no log is converted if it has a commit that the archive lacks.

// closeTries is how often a primary completes its archive, if transactions keep committing meanwhile.
const closeTries = 5

var errUnarchived = errors.New("a transaction was committed after the archive had been completed: " +
	"pause whatever writes from within the server, such as pg_cron, or try again")

// closure says how far the archive had got when the primary closed.
type closure struct {
	// from is a boundary in the log, and the archive has all from there up to archived. That is zero for a shard with no archive.
	from, archived wal.LSN
}

// close is the primary's last work before the fence. Only its running server knows of what the log does not hold.
func (a *attempt) close(ctx context.Context) error {
	session := a.opts.Home.NewSession()
	defer session.Close()
	if err := a.findObstacle(ctx, session); err != nil {
		return err
	}
	for try := 1; ; try++ {
		closed, err := a.completeArchive(ctx)
		if err != nil {
			return err
		}
		log, err := a.log()
		if err == nil {
			err = closed.check(log)
		}
		if err == nil {
			a.update(func(s *state) { s.closed = &closed })
		}
		if !errors.Is(err, errUnarchived) || try == closeTries {
			return err
		}
	}
}

// completeArchive returns once the archive has all that the primary has committed so far.
func (a *attempt) completeArchive(ctx context.Context) (closure, error) {
	log, err := a.log()
	if err != nil || !log.Leading {
		return closure{}, errMoved
	}
	if !a.opts.Replica.Mark().Kept() {
		return closure{}, nil
	}
	if err := a.opts.Replica.Archive(ctx); err != nil {
		return closure{}, err
	}
	switch mark := a.opts.Replica.Mark(); {
	case mark.Aside != "":
		return closure{}, fmt.Errorf("the archive has refused %s, which no later version could offer again: see `cellmend explain`", mark.Aside)
	case mark.Timeline < log.TimelineAt(log.End):
		return closure{}, errors.New("the archive lacks the history file of the present timeline: see `cellmend explain`")
	default:
		return closure{log.End, mark.Segment}, nil
	}
}

// check fails if a log has a commit that the archive lacks.
func (c *closure) check(log archive.Log) error {
	if c == nil {
		return errors.New("its primary has not completed the archive")
	}
	var commits wal.ClientCommits
	for at := c.from; c.archived != 0 && at < log.End; {
		records, err := log.Files.Records(at, log.End, stretch)
		if err != nil {
			return err
		}
		if commits.Last(log.Size, records, at) > c.archived {
			return errUnarchived
		}
		at += wal.LSN(len(records))
	}
	return nil
}
