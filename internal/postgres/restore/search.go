package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"cellmend/api"
	"cellmend/internal/postgres/pgbackrest"
	"cellmend/internal/postgres/wal"
	"cellmend/internal/shard"
)

// findMoment reads the archive from a backup on, to find where the replay must stop. Given only the time, a server would go on until the next
// commit, and so through all of a later DROP DATABASE but that. See journal/bugs/restore-replays-a-later-drop.md.
func (r *recovery) findMoment(ctx context.Context, backup pgbackrest.Backup) (*wal.Moment, error) {
	r.repo.Progress.Begin("searching the archive for the time")
	moment := &wal.Moment{Instant: r.instant(), Least: backup.Stop}
	archived, err := openArchived(ctx, r.repo, r.descent, r.size, backup.Start)
	if err == nil {
		err = archived.readBackup(ctx, backup, func(records []byte, at wal.LSN) { moment.Read(r.size, records, at) })
	}
	for err == nil && !moment.Final() {
		var records []byte
		records, err = archived.read(ctx, math.MaxUint64)
		moment.Read(r.size, records, archived.at-wal.LSN(len(records)))
	}
	switch {
	case err != nil && !errors.Is(err, pgbackrest.ErrAbsent):
	case !moment.Passed:
		r.absent = archived.last()
		err = r.checkReached(ctx, archived, moment, err)
	case moment.End < backup.Stop:
		err = fmt.Errorf("the backup %s has a transaction from after %s, so a clock has been set back", backup.Label, r.point.Words())
	default:
		err = r.checkUnbroken(ctx, moment)
	}
	return moment, cmp.Or(err, r.checkOwnLine(moment), r.checkBreaks(moment), r.checkNoDrop(moment))
}

// checkOwnLine refuses a search that has gone on into writes which the shard has given up, only since the archive lacks the shard's own.
func (r *recovery) checkOwnLine(moment *wal.Moment) error {
	parting := r.descent.parting(r.opts.Replica.Line())
	if ended := r.cluster.Lineage.historyAt(r.point, r.life).bound != math.MaxUint32; ended || endsBefore(moment, parting) {
		return nil
	}
	return errGivenUp(parting)
}

// checkBreaks is the same for a replica that has no line of its own. A point after a promotion or a waiver must be on the side which that took.
func (r *recovery) checkBreaks(moment *wal.Moment) error {
	if r.life.bound != math.MaxUint32 {
		return nil
	}
	// A break gives up any earlier one that was further on.
	kept, followed := wal.LSN(math.MaxUint64), false
	for _, b := range slices.Backward(r.breaks) {
		parting, at := wal.LSN(b.GetHigh()), b.GetUnixMs()
		// The record has no position for a restore, so any of the archive may have been given up, unless that has what came after a later break.
		if restore := parting == 0 && at == 0; restore && r.point.Latest() && !followed && !r.reaches(b.GetTerm()) {
			return fmt.Errorf("the shard has been restored, and the archive does not show what came after that, so it may end in writes that were given up: "+
				"give the time that you want instead%s", lastReached(moment))
		}
		before := r.point.Latest() || at != 0 && at <= r.instant().UnixMilli()
		if !before || parting == 0 || parting > kept || b.GetTerm() < Last(r.cluster.Lineage.Restores).Term {
			continue
		}
		taken := slices.ContainsFunc(r.descent[1:], func(opened Branch) bool {
			return shard.BrokeBetween([]*api.Break{b}, uint64(opened.Begin), uint64(opened.Begin))
		})
		if kept = wal.LSN(b.GetLow()); !taken && !endsBefore(moment, parting) {
			return errGivenUp(parting)
		}
		followed = followed || taken
	}
	return nil
}

// reaches reports whether the lineage knows of a term, or the line that is searched has got to the timeline that belongs to it.
// A term of a later epoch is never reached by counting, since its number depends on the epochs between.
func (r *recovery) reaches(term uint64) bool {
	known, last := r.cluster.Lineage, r.descent.at(math.MaxUint64)
	return term <= known.Term || last > known.Timeline && uint64(last-known.Timeline) >= term-known.Term
}

// endsBefore reports whether a search has relied on no record from an address on.
func endsBefore(moment *wal.Moment, at wal.LSN) bool { return moment.End <= at && moment.Later < at }

func errGivenUp(after wal.LSN) error {
	return fmt.Errorf("after %s the archive has only writes that the shard has given up, and none of its own: mend the archive, or give an earlier time", after)
}

// checkNoDrop refuses a time at which a database was still there, and yet its DROP DATABASE had done what no rollback undoes.
func (r *recovery) checkNoDrop(moment *wal.Moment) error {
	before, dropping := moment.Dropping()
	if !dropping || r.point.Latest() {
		return nil
	}
	instead := "an earlier time"
	if !before.IsZero() {
		instead = before.UTC().Format(time.RFC3339Nano) + " or earlier"
	}
	return fmt.Errorf("a DROP DATABASE was under way at %s, so that database would be lost. To get it back, choose %s", r.point.Words(), instead)
}

// checkReached is for a search that has come to an absent segment. It fails unless that is just where the point is.
func (r *recovery) checkReached(ctx context.Context, archived *archivedWAL, moment *wal.Moment, absent error) error {
	if moment.End < moment.Least {
		return r.refuseGap(fmt.Errorf("%w within the last backup (%w)", errGap, absent), new(wal.Moment))
	}
	if r.point.GetStopsAtGap() || moment.Transaction.Equal(moment.Instant) {
		return nil
	}
	switch err := archived.checkEnd(ctx, r.contents, r.cluster.Lineage.historyAt(r.point, r.life).bound); {
	case errors.Is(err, errGap):
		return r.refuseGap(err, moment)
	case err != nil || r.point.Latest():
		return err
	}
	return fmt.Errorf("the archive ends before %s (%w)%s", r.point.Words(), absent, lastReached(moment))
}

func (r *recovery) refuseGap(gap error, reached *wal.Moment) error {
	instead := "choose another time"
	if r.point.Latest() {
		instead = "add --stop-at-gap to give up all that came after them"
	}
	return fmt.Errorf("%w. Put the missing files back, or %s%s", gap, instead, lastReached(reached))
}

// lastReached ends a refusal with the latest time that can be restored to instead, if one is known.
func lastReached(moment *wal.Moment) string {
	if moment.Transaction.IsZero() {
		return ""
	}
	return ". The last transaction that can be reached is of " + moment.Transaction.UTC().Format(time.RFC3339Nano)
}

// beforeBreak means that the point is earlier than a promotion which did not go on from all that the shard had.
// So the line that was searched may lack writes of that time.
type beforeBreak struct {
	// life is the shard's until then, and reached is how far the search got.
	life    history
	reached *wal.Moment
}

func (b *beforeBreak) Error() string {
	return fmt.Sprintf("the shard may have had writes then that it gave up at %s%s", b.reached.Promoted.UTC().Format(time.RFC3339Nano), lastReached(b.reached))
}

// checkUnbroken is for a search that has come to a later record. It returns beforeBreak if that is the first after a break.
// The record lists them, and so does the lineage, which outlasts the record in a backup. The archive shows one too, if it has what was given up.
func (r *recovery) checkUnbroken(ctx context.Context, moment *wal.Moment) error {
	if moment.Promoted.IsZero() || moment.Transaction.Equal(moment.Instant) {
		return nil
	}
	line := r.descent.between(0, moment.Later+1)
	opened := line[len(line)-1]
	parent := r.descent.at(opened.Begin - 1)
	life, broke := r.cluster.Lineage.before(parent, opened.Timeline)
	names, err := r.repo.Segments(ctx, r.contents, wal.Files{Size: r.size, Timeline: parent}.Name(opened.Begin))
	if err != nil {
		return err
	}
	broke = broke || shard.BrokeBetween(r.breaks, uint64(moment.End), uint64(moment.Later)) || waivedAt(moment, r.past.waivers, r.opts.Replica.Promotion)
	if broke || len(names) > 0 && names[0] < (wal.Files{Size: r.size, Timeline: opened.Timeline}).Name(0) {
		return &beforeBreak{life, moment}
	}
	if first, last, found := r.opts.Replica.TermsBefore(opened.Timeline); found && !r.past.showsTerms(first, last) || !found && !r.past.showsTime(moment.Promoted) {
		return fmt.Errorf("the shard may have had writes then that it gave up at %s, since neither its record nor `cellmend history` still shows why its primary changed%s",
			moment.Promoted.UTC().Format(time.RFC3339Nano), lastReached(moment))
	}
	return nil
}
